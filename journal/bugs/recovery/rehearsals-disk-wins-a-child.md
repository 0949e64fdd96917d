# In the model, one rehearsal's disk wins a split's child

**Open.**

**Found by** the model checker, when [splits were built](../../design/splits-by-fork.md). An independent tester (a model) noticed that no trace was kept, and that no test reached the failure.

**How it shows.** `search(rules(Start::Forking, [2, 0, 1]).with_rehearsal())` fails within 20 s, at "later leaders hold what is proven":

1. The charter lists B and C. A is sound, and has no log of the child yet.
2. A rehearsal on copies of the disks elects C. Meanwhile, B and C prove an entry in production.
3. C boots on the rehearsal's disk, and wins with the votes of A and B, although it lacks that entry.

**Cause.** A has heard that the child has started, so it says that it has lost its log. `Forks::judge` takes it for the one faulty keeper, as no membership lists its disk.
`Witnesses::counts` then trusts C's own disk, and counts B as a standby that is only behind.

**What to try.** A keeper that a charter left out should not count as emptied until some membership has listed it.

**Test.** `known_issue_a_rehearsals_disk_beside_a_keeper_that_a_childs_charter_left_out` in `crates/replication/tests/model/rehearsals.rs` replays the trace, and is expected to fail.
