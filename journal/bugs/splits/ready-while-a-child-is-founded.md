# Keepers passed for ready while a split's new shard needed them

**Found by** the simulator. Seed 44001721 of an earlier version wiped two of a new shard's disks in 0.7 s, with every keeper ready in between, and the split never started.

**Cause.** `/healthz` and `safe-to-stop` leave out a split's child until the directory has heard that it has three voters, as it may wait long for a dead keeper. It is founded before that, and then outlives only one lost disk.

**Fix.** A keeper that starts with nothing of such a child on its disk is not ready until it votes there. `safe-to-stop` refuses a healthy holder of such a child.

**Rejected.** Counting the child for every keeper, or for every one that has restarted: a split that waits for a dead keeper would take the survivors out of the load balancer.
Founding the child again: a keeper's view may be too old to show that it has since started.

**Cost.** A keeper that was down when a split was ordered, or that has a new disk, fails `/healthz` for as long as that split waits for another keeper.
One on a new disk that restarts again before it votes in the child is not held back a second time. `a_keeper_on_a_new_disk_is_not_ready_without_such_a_child_after_a_second_start` shows that, and is expected to fail.

**Tests.** `a_keeper_on_a_new_disk_is_not_ready_without_a_child_that_it_has_founded` and `a_keeper_that_restarts_is_ready_while_a_split_waits_for_a_dead_one` in `testing/sim/tests/cases/splits.rs`, and `a_healthy_keeper_must_stay_while_a_splits_child_is_founded` for `safe-to-stop`.

**Closed in 0.5.** A forked child does not wait for a dead keeper, so every process that has just started is held back until it votes there, whatever its disk holds.
