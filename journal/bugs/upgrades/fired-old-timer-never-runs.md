# A timer of 0.4 that had fired never ran on its deleted entity

**Found by** an independent tester (a model), on real processes.

**How it showed.** Its handler was paused at the upgrade, and the entity was deleted afterwards. The timer was declined and parked with its money, and a retry was declined again.

**Cause.** [An old timer gets its ID only as it fires](old-timer-never-runs-after-a-deletion.md). One in a queue looks like any send to itself.

**Fix.** `twinrun sends retry` posts a deleted entity's send to itself again as its timer, which runs.

**Cost.** It takes an operator. The row is the same as that of a send to itself with no delay, which a deletion must stop.

**Test.** `a_retry_runs_a_timer_that_had_fired_with_no_id_on_its_deleted_entity`.
