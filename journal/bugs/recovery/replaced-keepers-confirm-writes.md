# Two keepers that `recover` replaced serve their old data, and confirm writes

**Fixed wherever some running process or mounted disk has seen the recovery.** Later fixes cover [the first reads](originals-answer-before-the-fence.md) and [workers that restart](restarted-workers-forget-replaced-disks.md).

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

**Fix.**

| Rule | Ends |
| --- | --- |
| [Vote records are gone](../keepers/vote-records-lose-commits.md) | The last case |
| The third vote must come from a disk that has a log, once the shard has had three voters | The empty disk, also after every other process has restarted |
| Workers remember the recovery's election as a [fence](../../../docs/internals/replication.md#fences), and show it to each keeper before that can use them. A log that lacks it does not lead | Writes in all cases, and reads once a worker has answered, for every caller. That includes HTTP callers, whose client runs inside the replaced keeper |
| A client drops proofs from before a recovery that it has seen | That client's reads and writes, even with new workers |

A second `recover` from the replaced disks takes a term above the fence, and so outranks the first.

**Cost.** Two voters that restart together beside an empty third now wait for `recover`, as `status` says. That loses nothing, but [puts open effects in doubt](going-back-doubts-no-effect.md). One replaced disk and a power cut before it has caught up are enough, and three of the simulator's regular seeds met that. Its operator now follows the advice. Two of the simulator's scripts demanded service there, and now assert the stop and its end.
A rehearsal that runs `recover` within reach of production's workers stops production, until `recover` is run there too. After a recovery, each ping and pong carries about 30 bytes for each recovered shard.
If an operator goes back past two recoveries after all workers have restarted, Rust clients that saw the later one must restart too.

**What remains, and why.** Suppose that the recovered keepers are down and all workers have lost their files since. Then no process and no mounted disk has seen the recovery. The originals still serve a new client if:

- One was only frozen. They see exactly what they would if C had died and the other had rebooted.
- C starts on a disk from before the recovery. That is, bit for bit, a restart of all three. A rehearsal's disk for C counts like an old one.
- They had never demoted C, and C starts on an empty disk. That is a power cut that took one disk.

Each twin run is promised to serve. Revoked certificates would not help: the originals, and the HTTP callers that trust them, need not have the list.
Replaced keepers that never stopped at all can also answer a new client's reads until their next ping of a worker, which takes up to 4 s.

**Tests.** `testing/sim/tests/cases/replaced_keepers.rs`. Three of them show what remains, and are expected to fail. So is `known_issue_two_keepers_that_restart_together_go_on_while_the_third_is_down`, which shows the cost of the third vote.
