# `recover` could do without a log that was there

**Found by** a model that read release 0.3 (the first and third; another then showed the first on real processes), and in the work that was set aside, `8e97e64` (the second).

| How it showed | Cause | Fix |
| --- | --- | --- |
| An order was given while only one keeper ran. Later an empty keeper started, and then the one with the whole log. Its commits were dropped. | The order stayed in force until there was a leader. | A replica that hears no peer refuses the order, and says why. It forgets an order once it hears no peer, or after 15 s with no leader. |
| During a move, three empty keepers elected one of themselves, although the leaving keeper answered and had the whole log. | A forced election of an empty log asked the founders, which leave out a leaver. | It asks every holder. |
| The command stopped at its first error, and left the other shards waiting. | It returned at once. | It tries every replica, names those that could not act, and then fails. A replica that has come back meanwhile is no failure. |

A timeout alone was rejected for the first: the keepers may start within it.

**Cost.** An operator who recovers before starting a second keeper must run the command again.

**Tests.** `testing/sim/tests/cases/forced_elections.rs`, and `recover_tries_every_replica_and_names_those_that_cannot_act`.

**Closed** in 0.5, where [a roll call and a plan](../../design/recovery-roll-call.md) replace this fix and its limits.
