# The originals of moved disks answer reads until they hear from a worker

**Open.**

**Found by** an independent tester (a model), on real processes.

**How it shows.** After `disk moved` and a confirmed deposit, the moved keepers stop and an operator starts the originals. With 40 ms each way to the workers, they give the old balance for up to 0.7 s.
With the workers paused, they give it for the whole pause. They confirm no write.

**Cause.** Only workers have the [fence](../../../docs/internals/replication.md#fences), and a read needs no worker.

**Why it is not fixed.** Until a worker answers, the originals see exactly what they would after a full stop of a cluster that never moved. So any rule that holds back their reads makes every cluster's reads wait for a worker after a full stop.
A wait with a time limit would only shorten the gap. No fix was tried. The manual promised too much, and now names the gap.

**Test.** `known_issue_the_originals_of_moved_disks_answer_no_read_before_they_hear_a_worker` in `testing/sim/tests/cases/copied_disks.rs`, which is expected to fail.
