# Histories of one lent entity got other histories refused

**Found by** an independent tester (a model), with no fault.

**How it showed.** While 40 histories waited for an entity that a slow atomic call had borrowed, the same token's history of another entity got 429. Wide reads that waited for a stopped shard did the like to other reads.

**Cause.** Half of the histories' room is kept for those that need not wait, but the probe showed only that the shard answers. Reads had no probe.

**Fix.** A history's probe is a history that matches no commit, which waits for the entity too. A read probes each of its shards.

**Cost.** Once half of the room is taken, a history takes one more round through the log, and a read one for each of its shards.

**Test.** `wide_reads_that_wait_for_a_stopped_shard_leave_room_for_the_others`. The lent entity has no test, as nothing holds a loan on real processes without a clock.

## The probes filled the shard's room

An independent tester (a model) asked for 200 histories at once, and 27 of another caller's 85 repeats got 503. The leader charged each probe 128 KiB, like a whole history.

It now charges nothing for a history through version 0. That alone would have let any number of them search an entity's commits, so replicas now answer one with no search. The test is `probes_of_histories_take_no_room`.
