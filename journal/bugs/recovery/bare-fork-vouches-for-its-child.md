# A parent shed rows that one of its child's disks lacked

**Found by** the simulator, in recoveries beside splits.

**How it showed.** One keeper had a child's fork and none of its log, and the other two disks were lost. `recover` refused the child. Or it went on from the fork, so the child lacked later commits and a page of history, and whole calls were listed as half done.

**Cause.** A parent keeps the rows until each of the child's disks has its adoption. A replica took any layout with slots for that, and so did the roll call. But until the child's first entry, its fork has the parent's layout.
A shard's first split has no such row, and the tests made only one.

**Fix.** Both ignore the slots of a layout whose map lacks the replica's own shard. It costs nothing.

**Test.** `a_bare_fork_does_not_vouch_for_its_childs_adoption`.
