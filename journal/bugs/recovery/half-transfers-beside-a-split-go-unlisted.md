# Half transfers go unlisted if a split's child outlives two shards' commits

**Open.**

**Found by** the simulator: seed 880000175 of `--spare`, at `e358f78f`.

**How it shows.** Shards 0 and 1 are both recovered from one disk, which is from before shard 1 split. The child survives on a fourth keeper. Four transfers between its accounts and shard 0's
keep only one half, and no lost range covers them.

**Cause,** by the trace only. A lost range is found by comparing the two ends of a stream. Here both ends have forgotten the same sends, and only the child's states have their halves.
The salvage lists a range for the parent's sends to itself, and none for its streams with other shards.

**What to try.** Have a salvage list a range for each stream that the child knew to be further than the recovered parent does. No fix was tried.

**Test.** None yet. The seed has taken another course since `700d55da`.
