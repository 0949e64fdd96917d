# Keepers pass no HTTP calls to a sound keeper that slept through their restart

A model that tested [the check on whom a keeper passes calls to](../recovery/running-rehearsal-credits-production.md) found it on real processes. One of five keepers was paused while the others restarted, and resumed with its link to
the directory's leader broken. Through another keeper, 5 of 40 accounts got 503 until that link was mended. No answer was wrong.

**Cause.** The paused keeper knows only the old lineage, and the others only the new one, so they take it for a rehearsal's. It takes up the new one only from an answer of the directory's leader.

**Still open.** We built the last of these cures, and judged the others by reading.

| Cure | Why not |
| --- | --- |
| Remember a lineage that two other keepers show | Two of a rehearsal's keepers show the same. Lanes pass on what they remember, so all of production would then take that rehearsal's sends, even if its directory had answered nobody. |
| Use a keeper that has the same view | A rehearsal's keeper can have it too. |
| Undo the check | Transfers got 200 from a rehearsal and were not in production, which is worse. |
| Let a peer carry the question to the directory's leader, and the answer back | Commit `69ac60ff` did, and is undone. Its guards thought only of a production keeper that asks a rehearsal. A model that tested it let a rehearsal's keeper ask production: that keeper took production's lineage, and its sends credited 14 of 40 accounts there with no debit. Without the commit it credited none. |

Mending the link ends it.

**Test.** `a_keeper_that_slept_through_a_restart_joins_its_peers_run_round_a_broken_link` in `testing/sim/tests/cases/known_issues.rs` is expected to fail.

Ended in 0.5: with [a home for each disk](../../design/home-of-a-disk.md), a keeper's client no longer judges its peers.
