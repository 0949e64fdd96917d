# A dead keeper's shards went to the wrong zone, or late

**Found by** models that reviewed release 0.3 and [the fix for a drain](drain-breaks-zones.md).

**How it showed.** A drain of a dead keeper reported success while shards had two replicas in one zone. And by the code, a dead keeper was never given up if the directory changed its leader more often than every 120 s.

**Cause.** Only a replica that still voted waited for a keeper in its zone. Only the directory's leader heard the keepers' reports, and each new balancer counted from its own start.

**Fix.** Every replica waits for its zone. Reports go to all the directory's replicas, and a new balancer goes on from what its keeper has heard. It first listens for 15 s itself, as that keeper may have been cut off.

**Rejected.** Waiting only in a drain: an operator often drains a keeper that has been given up already.

**Cost.** In a zone with one other keeper, a dead keeper's shards are copied one at a time where four were, so they stay on two replicas for longer. Each keeper sends three reports a second for one.
The count still starts again if the new leader's own process is younger than the silence.

**Tests.** `draining_a_dead_keeper_keeps_every_shard_in_three_zones` and `a_dead_keeper_is_given_up_although_the_directory_keeps_changing_leaders`.
