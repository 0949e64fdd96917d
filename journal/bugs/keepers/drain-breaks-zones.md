# A drain put two replicas of a shard in one zone

**Found by** a model that tested release 0.3.

**How it showed.** With two keepers in each of three zones, a drain left 7 of 11 shards with two replicas in one zone. Losing that zone then made 35 of 200 accounts unreadable, until the balancer had moved them again.

**Cause.** A keeper takes one move at a time. While the other keeper of the zone was busy, a move that a drain needed went to any keeper.

**Fix.** A replica that still votes waits for a keeper that keeps its shard's zones. One that no longer votes went to any keeper as before, [until that was fixed too](dead-keepers-shards.md).

**Cost.** A drain in a zone with one other keeper copies one shard at a time.

**Test.** `a_drain_keeps_every_shard_in_three_zones` in `testing/sim/tests/cases/moves.rs`.
