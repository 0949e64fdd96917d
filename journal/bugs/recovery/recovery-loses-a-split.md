# After `recover`, nobody serves the slots of a split whose new shard was on the lost disks

**Found by** the simulator, in seeds 81027455 and 81031247 of `5b84dc72`, the only two of 40,000 that failed.

**How it showed.** One keeper lost power as a shard began to split, and the other two finished the split. Both lost their disks a second later, and the shards were recovered from the first keeper's.
Every keeper became ready, but no call for the moved slots was answered.

**Cause.** The new shard's surviving log ends before its adoption, so it refuses those slots. It would otherwise answer that their entities do not exist.
In the first seed the parent had survived on a fourth keeper, with the handover complete. In the second it had lost the split too, but took the new routes from a fourth keeper's view.
A parent never copies again what it has handed over.
Seed 90067903 of `fc8228c0` is the same stop. No account had moved, so it showed only when the new shard refused to list its parked sends.

**Considered, and not built.**

| Fix | Why not |
| --- | --- |
| The parent keeps its rows until three replicas hold the adoption, and copies them again if the child has lost them | It needs new steps in both logs, and the child's later sends and effects would meet the older rows. A mistake there gives wrong answers where there is now a refusal. |
| The handover waits until three replicas hold the copy | A dead keeper would stop every split, and the adoption itself could still be lost. |
| A recovered parent keeps slots that its own log has not released | It cannot tell whether the child has survived and serves them too. |

**Tests.** `a_recovery_from_a_disk_that_missed_the_whole_of_a_split_serves_every_slot` in `testing/sim/tests/cases/known_issues.rs` is expected to fail.
The audit does not excuse such a seed. Its failure ends with "has lost commits of its split".

**Closed in 0.5** by [a salvage](../../design/salvaging-splits.md), for as long as the parent has not shed the rows. Otherwise `recover` [refuses](../../design/recovery-roll-call.md) the plan before it changes anything. The tests are in `testing/sim/tests/cases/salvages.rs`.
