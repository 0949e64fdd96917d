# Two keepers that `recover` replaced serve their old data, and confirm writes

**Open.**

**Found by** an independent tester (a model), by reading. [The design](../../design/replaced-keepers.md#what-remains) had named the cases, and none had a test.

**How it shows.** A and B demote C, and `recover` goes on from C without them. A deposit takes a balance from 1,000 to 1,001. With the recovered keepers down, the originals
answer 1,000 and confirm a deposit of 10 as 1,010. The client and the workers have all seen the recovered leader, and none of them objects.

| The originals come back | They elect by |
| --- | --- |
| One was only frozen | The vote of a listed process, which waives the third node |
| Beside C on an empty disk | C's vote, which knows of no recovery |
| Beside C on a disk from before the recovery | The same |
| Within five minutes, with `--vote-records` | A plain majority |

**Cause.** Only the keepers that took part in a recovery know of it. In each case, `victory` in `crates/replication/src/consensus/election.rs` hears none of those disks.

**What to try.**

| Cure | Ends | Costs |
| --- | --- | --- |
| Workers remember each shard's newest recovery, and refuse a dispatch from before it | The writes of all four cases, while a crew that has seen it runs | Workers store nothing, so a restart forgets it. A second `recover` from the given-up disks must outrank the first. A rehearsal that has run `recover` could stop production. |
| `recover` has the replaced keepers' certificates revoked, and their successors get new ones | Reads and writes, for each caller and worker that has the list | A step for the operator. It is the only cure here that also holds after restarts, so try it first. |
| The third vote must come from a disk that has a log | The empty disk only | A full stop with two voters, in which the third keeper has no log, waits for `recover`. `two_keepers_that_restart_together_go_on_with_the_third_or_an_operator` demands that it serves. |

**Tried, and not kept.** The last cure was built: `Campaign::victory` left out each vote with an empty log from a node that is no elector's. The originals then answered neither the read nor the write beside an empty disk,
and the other six tests still showed their loss. But three of the simulator's other scripts stopped for good: the one in the table, `two_voters_that_both_boot_wait_on_a_disk_that_predates_their_election` and
`a_refused_keeper_does_not_spread_its_view_after_a_long_silence`. To keep it, those must end in `recover`, and the manual must say so. The model checker was not run on it.

**Tests.** The eight in `testing/sim/tests/cases/replaced_keepers.rs` are expected to fail: a read and a write for each case.
They kill the recovered keepers. With a power cut in its place, the originals led in the first and last cases too, but the client got no old answer.
