# A timer of 0.4 that had fired never ran on its deleted entity

**Open. Found by** an independent tester (a model), on real processes.

**How it showed.** Its handler was paused at the upgrade, and the entity was deleted afterwards. The timer was declined and parked with its money, and a retry was declined again.

**Cause.** [An old timer gets its ID only as it fires](old-timer-never-runs-after-a-deletion.md). One in a queue looks like any send to itself.

**Tried, and undone.** `twinrun sends retry` posted a deleted entity's send to itself again as its timer. But its row is the same as that of a send to itself with no delay, which a deletion must stop.
Another independent tester (a model) then had a retry run such a send in a cluster that had never run 0.4, and the deleted entity paid out. That is worse than a parked timer, which an operator can discard and pay by hand.

**Tests.** `a_retry_makes_no_timer_of_a_deleted_entitys_send_to_itself` passes. `known_issue_a_retry_runs_a_timer_that_had_fired_with_no_id_on_its_deleted_entity` is expected to fail.
