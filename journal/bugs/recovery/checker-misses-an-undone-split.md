# The simulator calls a true line about an undone split false

**Open,** with no test, as the seed's course changes with the code.

**Found by** the simulator: seed 992000082 of `--lost-split --spare`. It fails at `0b381217` too.

**How it shows.** `Losses` says that shard 1 had no such loss as the sends to itself that it lists. The same run has transfers with one half.

**Cause,** by the trace only. The surviving keeper was a leader that had been cut off, and had logged the start of a salvage before the disks were lost.
So its report in the roll call shows the slots as released, and `note_undone_splits` sees no split that is undone.

**What to try.** Compare the child's slots with the parent's agreed layout, and not with its latest.
