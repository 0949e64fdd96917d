# Moves that never end

**Found by** a model that tested drains on real processes. The last case turned up in the simulator, in a test of the way round the first. Calls go on committing in all three.

| Case | Cause | State | Test in `testing/sim/tests/cases/moves.rs` |
| --- | --- | --- | --- |
| One keeper's syncs take 150 ms. | A planned demotion waits until the two voters that stay are about as quick as the one that goes. The balancer does not hear of that, and gives the newcomer no other shard meanwhile. | Open | `a_drain_ends_beside_a_keeper_with_a_slow_disk` |
| The shard's leader cannot reach the newcomer, or the newcomer's syncs take over a second. | A move is called off only if the newcomer is silent to the directory, or unfit by its own word. | Open | `a_drain_ends_although_the_keeper_that_was_chosen_cannot_keep_up`, for the slow disk. The broken link showed only on real processes, where it was watched for 60 s |
| A keeper that was to stay dies in a drain, while every spare keeper is taking in a shard. | The newcomers vote in the dead keeper's place, so the drained one cannot leave until that is replaced. They still counted as busy, so no keeper could replace it. | Fixed | `a_drain_ends_although_a_keeper_that_was_to_stay_dies_in_it` |

**Fix.** A shard whose newcomers all vote no longer counts as being copied.

**Why two are open.** No cure was built. A deadline for the demotion would not do, as the change is taken back when a voter is silent for 300 ms. The cure is for each leader to tell the balancer what its move waits for, so that the
balancer can choose another leaver or newcomer. Until then, stop the slow keeper (`a_drain_ends_once_a_keeper_with_a_slow_disk_is_stopped`), or drain the newcomer.

**Closed.** A slow voter now makes way for the newcomer first, and then replaces the one that leaves. A keeper whose syncs take a second calls itself unfit, and a leader reports a newcomer that it cannot reach. Either move is called off.
