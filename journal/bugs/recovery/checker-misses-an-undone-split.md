# The simulator called a true line about an undone split false

**Found by** the simulator: seed 992000082 of `--lost-split --spare`. It failed at `0b381217` too.

**How it showed.** `Losses` said that shard 1 had no such loss as the sends to itself that it listed. The same run had transfers with one half.

**Cause.** The checker was at fault. The surviving keeper was a leader that had been cut off, and had logged the start of a salvage before the disks were lost.
So its report in the roll call showed the slots as released, and `note_undone_splits` saw no split that was undone.

**Fix.** For the replica that the simulator has cut off, the checker takes the slots that it had before that. A child must still show that it has some of them. The product is unchanged, so it cost nothing.

**Test.** `a_split_counts_as_undone_although_the_survivor_has_released_the_slots_by_itself` runs that seed. It shows this only for as long as the seed keeps its course.
