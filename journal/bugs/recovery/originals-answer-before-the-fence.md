# The originals of moved disks answer reads until they hear from a worker

**Fixed, unless every worker is stopped.**

**Found by** an independent tester (a model), on real processes.

**How it shows.** After `disk moved` and a confirmed deposit, the moved keepers stop and an operator starts the originals. With 40 ms each way to the workers, they give the old balance for up to 0.7 s.
With the workers paused, they give it for the whole pause. They confirm no call. Until a second fix, they also gave operators old lists, history, exports and the feed, and took decisions about effects and sends.

**Cause.** Only workers have the [fence](../../../docs/internals/replication.md#fences), and a read needs no worker.

**Fix.** A lane that starts gives none of its shards' data until some worker has answered it, or the machine of each worker in its saved view has refused the connection (`must_await_fences` in `crates/keeper/src/lane/fences.rs`, which every question passes). There is no time limit.
The reply is one of its own, so the caller's error and `twinrun status` name the cause. They used to say only that no leader was in reach.

**Cost.** After a keeper's restart, the shards that it leads give no reads, lists, history, exports or feed, and take no cancellation or settlement, while all workers are paused or their machines are out of reach. No write could commit then either.

**Tried, and not kept.** The first form also waited for workers that had joined since the start. The first calls to a new cluster were then turned away once, and `no_call_waits_long_for_a_split` failed.

**What remains, and why.** If every worker is stopped, nothing that runs or is mounted on a keeper knows of the move. The originals see a full stop after which the keepers start first, as every upgrade does, and they answer reads until a worker starts.
Backups, `recover`, metrics and changes to policies and nodes do not wait, as they must work when all workers are lost. So in that time, a backup is of the disks that run, and those confirm a pause.
Nor does a new build's check of stored data wait, as its worker joins only afterwards, and may be the only one.

**Tests.** `the_originals_of_moved_disks_answer_no_read_before_they_hear_a_worker` in `testing/sim/tests/cases/copied_disks.rs` was expected to fail, and passes unchanged. `the_originals_of_moved_disks_answer_no_operator_before_they_hear_a_worker` got the old history before the second fix.
`a_call_waits_for_a_keeper_that_has_heard_no_worker_and_then_names_that_cause` and `a_keeper_that_waits_for_a_worker_is_warned_of` show the messages. `known_issue_the_originals_of_moved_disks_answer_no_read_while_all_workers_are_stopped` shows what remains.
On real processes with paused workers, the finder's script got 679 to 1,476 stale reads at each of eight starts before the fix, and none after it.
