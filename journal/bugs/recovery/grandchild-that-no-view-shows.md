# Half transfers went unlisted if the directory had not heard that a surviving grandchild had its slots

**Found by** reading the code, and then shown in the simulator.

**How it showed.** Shard 0 split off shard 1, and that split off shard 2. The disks were lost after shard 2 had adopted its slots, and before the directory had logged that.
Shard 0 went back to before both splits, and shard 1 had no disk left. Shard 2 kept a debit whose credit was gone, and no line of `twinrun sends` covered it.

**Cause.** [A salvage asks the later descendants](grandchild-outlives-a-lost-child.md) in its slot map, which shows a child only once its split has ended.

**Fix.** The leader also has the salvage ask each started descendant that its view shows, including the child of the split that is under way.

**Rejected.** Giving the salvage a map that has this child. It would route sends there, although the split may yet be cancelled. Waiting for that split to end never ends if the child has no slots, as its parent waits for the salvage.

**Cost.** Such a salvage waits for one more shard. Protocol 8 has one more step of a salvage.

**What is left.** A grandchild is not asked if no keeper's view shows that it has started. The salvage cannot wait for such a shard, which may never start before its parent has slots.
That takes a surviving keeper that has missed that view and yet has the adoption, or keepers that you name as gone and then start again. After the latter, [the forgotten slots can serve nobody](recovery-forgets-a-split.md) anyway.

**Test.** `a_half_transfer_is_listed_although_no_view_shows_that_the_grandchild_has_its_slots`.
