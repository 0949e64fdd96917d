# After `recover`, half of a shard that had lost no disk served nobody

**Found by** a model that tested [the fix for an old view](old-view-outlives-recovery.md) on real processes. That fix caused it, and release 0.3 did not have it.

**How it showed.** A shard split while one of the directory's keepers was down. The other two lost their disks, and the directory was recovered 4 s before the shard's keepers started.
12 of 45 accounts then got 503, while every keeper passed `/healthz`, and every backup failed. The next split, of another shard, reported success and left 26 of 120 accounts at 503.

**Cause.** The recovered view lacked the split, and no later entry takes a keeper's view. The next split's child got the forgotten child's number, and that shard told the directory that it had adopted slots which it did not hold.

**Fix.** A parent whose committed routes have the next child that a recovered view lacks orders that split again. The child then reports as after any handover, but only for the split that gave it its slots.

**Rejected.** Letting any shard's routes order it. A parent that has lost the handover too serves all its slots, and its new commits would be hidden when the child turned up.

**Still open.** The child is placed on its first keepers, as only the lost view knew of a later move. A split that is ordered before the parent is back gets the child's number too. The child, once it has adopted its slots, now has the directory drop that order.
That does not help while the forgotten handover is unfinished, or if the new order has placed the child on other keepers.

**Cost.** After a recovery of the directory, a leader reads one more row for each new view.

**Tests.** `a_parent_brings_back_the_split_that_a_recovery_forgot` and `a_forgotten_child_finishes_no_split_but_its_own`, in `testing/sim/tests/cases/views.rs`.
