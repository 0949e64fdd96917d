# In the model, one rehearsal's disk wins a split's child

**Found by** the model checker, when [splits were built](../../design/splits-by-fork.md). An independent tester (a model) noticed that no trace was kept, and that no test reached the failure.

**How it shows.** `search(rules(Start::Forking, [2, 0, 1]).with_rehearsal())` failed within 20 s, at "later leaders hold what is proven":

1. The charter lists B and C. A is sound, and has no log of the child yet.
2. A rehearsal on copies of the disks elects C. Meanwhile, B and C prove an entry in production.
3. C boots on the rehearsal's disk, and wins with the votes of A and B, although it lacks that entry.

**Cause.** A has heard that the child has started, so it says that it has lost its log. `Forks::judge` takes it for the one faulty keeper, as no membership lists its disk.
`Witnesses::counts` then trusts C's own disk, and counts B as a standby that is only behind.

**The product may not reach it.** The model lets a child count as started at its first proof. By reading, a real directory hears that only once all three keepers are committed voters (`Replica::settlement`).
An empty A is then a second faulty keeper. Nobody has tried the trace in the simulator, or with a view from before a recovery.

**The first report was not repeated.** It spoke of "no rehearsal is adopted", and of a founded shard too. In this trace the rehearsal's election reaches A's log, but none of its commits do.
Each search below has two elections, one restart, one rehearsal and no change of membership.

| Start | States | Result |
| --- | --- | --- |
| `ThreeVoters` | 2.8 million | Every property holds |
| `TwoVoters` | 10.4 million | Every safety property holds |
| `New` | 0.15 million | The same, but nothing commits in a later term |
| `Forking`, going on until a rehearsal is adopted | Stopped after 15 minutes | None so far |
| The same, with only the first node faulty, and rehearsals that commit with the second node or with both others | 6.7 million | None. Nor on `9027ef75`, which made the report |
| `Forking` with the third node faulty, where a charter of two voters never counts as started | 11.4 million | Every property holds |

**Fix.** A keeper that a charter left out does not count as emptied until some membership in the candidate's log has listed it. The model is unchanged, and still lets a child start earlier than the directory does.

**Cost.** None is known. The directory says that a child has started only once all three keepers are listed, so the rule binds only a candidate whose log is outdated.

**Tests.** `a_rehearsals_disk_beside_a_keeper_that_a_childs_charter_left_out` replays the trace. `a_rehearsals_disk_in_a_child_that_began_with_two_voters` starts from that charter, and searches every order of two elections and a rehearsal.
The whole search from `Forking` at the depth of the failure is `a_rehearsals_disk_in_the_child_of_a_split_in_depth`, which is ignored for its size. With the fix, every property held in all of its 39,422,336 states.
It took 30 minutes of processor time in a debug build, and under 1 GB. It does not use [the doubt of cold starts](running-rehearsal-is-followed-again.md).
