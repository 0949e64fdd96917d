# A recovered parent started its child anew, and outvoted the child's only log

**Found by** the simulator, in recoveries beside splits.

**How it showed.** The survivor had the child's whole log, and the parent's log and the view from before the charter. The parent was recovered 2 s before the child. The child then began again on the two empty disks.
All its commits were lost, and the survivor's disk counted as one from another run.

**Cause.** The parent had forgotten its charter, and granted another as soon as two replicas had a fork.

**Fix.** Until the search of `recover` has found its slots to be its own, a recovered parent forks only if all three of the child's replicas report that they have not started. The search waits for every shard of which the roll call has found a log.
Forbidding every fork until then was built first. It left the child's keepers failing `/healthz` until the search.

**Cost.** If one of the child's keepers is gone, the split waits for `recover` to end.

**Test.** `a_parent_that_is_recovered_first_neither_starts_its_child_anew_nor_runs_its_work`.
