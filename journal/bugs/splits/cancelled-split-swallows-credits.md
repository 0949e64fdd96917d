# A split that was cancelled after `recover` swallowed new credits

**Found by** a model that tested release 0.3.

**How it showed.** A parent began its handover, lost two disks, and was recovered from a log that ended in the copy. `shard split --cancel` succeeded. From then on, transfers to the slots that were to move got 200, and
their credits never arrived.

**Cause.** The parent took the lack of a handover in its own log as proof that none had begun. The other shards had rerouted, and routes never go back, so they sent to a spare that runs nothing. Asked about those sends, the parent
found none in its queue, and reported them as committed.

**Fix.** A parent whose term shows a forced recovery refuses a cancellation once the child has started. It starts the copy again, since a child that has lost rows is the reason to cancel at that stage. And no shard reports on a send whose
stream went to a newer shard, which it cannot have inherited.

Refusing only if the recovery came after the split's order was rejected. The evidence would be in the parent's log or the directory's, and those can lose commits together.

**Cost.** A shard that was ever recovered can cancel a split only while its child waits to start, which is when a dead keeper holds the split up.

**Tests.** `a_parent_that_may_have_lost_its_handover_refuses_to_cancel` in `testing/sim/tests/cases/splits.rs`, and `a_parent_does_not_vouch_for_a_send_that_went_to_its_child` in `crates/shard/src/split/tests.rs`.
