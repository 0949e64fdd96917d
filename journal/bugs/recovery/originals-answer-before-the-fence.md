# The originals of moved disks answer reads until they hear from a worker

**Fixed for entities, unless every worker is stopped.**

**Found by** an independent tester (a model), on real processes.

**How it shows.** After `disk moved` and a confirmed deposit, the moved keepers stop and an operator starts the originals. With 40 ms each way to the workers, they give the old balance for up to 0.7 s.
With the workers paused, they give it for the whole pause. They confirm no write.

**Cause.** Only workers have the [fence](../../../docs/internals/replication.md#fences), and a read needs no worker.

**Fix.** A lane that starts answers for no entity until some worker has answered it, or the machine of each worker in its saved view has refused the connection (`awaits_fences` in `crates/keeper/src/lane/fences.rs`). There is no time limit.

**Cost.** After a keeper's restart, the shards that it leads give no reads or cancellations while all workers are paused or their machines are out of reach. No write could commit then either.

**Tried, and not kept.** The first form also waited for workers that had joined since the start. The first calls to a new cluster were then turned away once, and `no_call_waits_long_for_a_split` failed.

**What remains, and why.** If every worker is stopped, nothing that runs or is mounted on a keeper knows of the move. The originals see a full stop after which the keepers start first, as every upgrade does, and they answer reads until a worker starts.
Operators' commands and the feed do not wait, as `recover` and a backup must work with no worker.

**Tests.** `the_originals_of_moved_disks_answer_no_read_before_they_hear_a_worker` in `testing/sim/tests/cases/copied_disks.rs` was expected to fail, and passes unchanged. `known_issue_the_originals_of_moved_disks_answer_no_read_while_all_workers_are_stopped` shows what remains.
On real processes with paused workers, the finder's script got 679 to 1,476 stale reads at each of eight starts before the fix, and none after it.
