# One hold after every possible loss

**Problem.** [No rule can tell](../bugs/recovery/later-work-pays-a-reruns-money.md) a repeat of a lost payout from a new one, so the only safe rule is to send nothing until an operator has compared the books. In release 0.6 that pause had four holes.
An independent tester (a model) showed the first three on real processes, and each paid 1,400 out of 700.

| Hole | Cause |
| --- | --- |
| An interrupted `recover` paused nothing, and a timer paid a lost debit again. | The pause was a step of the command line, and a recovered shard held only its new keys. |
| After a restore from an archive, a second service paid out a balance whose payout was still listed. | Only the services that had conflicts were held. |
| `retention --no-archive` after a rollback repeated the payouts since. | The archive's gate was all that held them, and the order removed it. |
| `disk moved` opened snapshots of different moments, and paused nothing. | The disks kept their IDs, so they elected a leader as after a power cut. |

**Rule.** Each of the four orders leaves every service paused, and no service can be resumed while a conflict of a restore is open.

- The directory pauses all services in one change, which revises each pause. So no resumption that is on its way, or in a shard's log, can undo it. The entry for `*` covers the services that nobody has named yet.
- The search begins with that change, logged in every shard. A recovered shard runs no handler and claims no effect until the search's first step. The row that says so existed already, and a split copies it.
- The entry that turns the archive off makes the same change.
- A disk that is called moved takes a new ID, as one that its peers admit always did. Two replaced disks elect nobody, so `recover` does the rest.
- A restore tells each shard only that the books lack something. The first resumption of any service ends that, as it shows that all conflicts are closed.

| Option | Result |
| --- | --- |
| The recovered shard pauses only its own effects | Not built. Its timer can send the money to another shard, which pays it out. |
| The recovered shard waits only for a view with the pause | Not built. Another shard's leader may have an older view, so every log must have the pause. |
| Hold handlers until the search has ended | Not built. The search waits for parts and salvages, which need handlers. |
| Only the command pauses the services | Safe, but after a kill the sound shards pay on and nothing shows a pause. So a recovered shard's leader suggests the change too. |
| Stop all of a held leader's work on effects | Built first. Pausing the services in the leader's own view needs no second condition in its polling and waking. |
| Keep a recovery's inline effects waiting, as a restore does | Not built. By reading, one could hold the host of an atomic call, for which the search waits. They time out as under any pause. |
| `disk moved` runs the recovery itself | Not built. It would need the roll call's options, and the shard is safe while it waits. |
| Drop the workers' fence of `disk moved` | Not done. Copies that pass for being at home follow one named keeper to new addresses, with no recovery, and only that fence stops their originals. |

**Cost.** A harmless service waits for the books too. A planned move of all disks costs a recovery, and so does a power cut on volumes with no serial number. A recovered shard answers no query until every shard serves.
A cluster that was ever restored lists its conflicts before each resumption, and so needs all shards for one.

**What the change uncovered.** A second recovery that went back to older disks gave its view the same range of versions as the first had used. A client that knew the abandoned view then never took the new one.
A recovered view's version now also rises with the number of the recovery. `a_forgotten_child_on_moved_disks_does_not_shut_out_the_next_with_its_number` fails without that.

**Two smaller holes.** A plain `backup` saved copies that `disk copied` had refused as torn, and under the name of the wrong cluster. It now refuses all copies, which is simpler than to repeat the check.
A damaged `given-up` mark counted as void, so rolled-back disks repeated their payouts. It now holds effects like a whole one, at the cost of one more `--no-archive`.

**Tests.** `testing/sim/src/tills/holds.rs` kills each order at each of its steps. The `hold-*` patches plant its holes again.
