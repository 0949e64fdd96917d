# Half transfers went unlisted if the directory had not heard that a surviving grandchild had its slots

**Found by** reading the code, and then shown in the simulator.

**How it showed.** Shard 0 split off shard 1, and that split off shard 2. The disks were lost after shard 2 had adopted its slots, and before the directory had logged that.
Shard 0 went back to before both splits, and shard 1 had no disk left. Shard 2 kept a debit whose credit was gone, and no line of `twinrun sends` covered it.

**Cause.** [A salvage asks the later descendants](grandchild-outlives-a-lost-child.md) in its slot map, which shows a child only once its split has ended.

**Fix.** The leader also has the salvage ask each started descendant that its view shows, including the child of the split that is under way.

**Rejected.** Giving the salvage a map that has this child. It would route sends there, although the split may yet be cancelled. Waiting for that split to end never ends if the child has no slots, as its parent waits for the salvage.

**Cost.** Such a salvage waits for one more shard. Protocol 8 has one more step of a salvage.

**That was not enough.** A grandchild is not asked if no keeper's view shows that it has started. The salvage cannot wait for such a shard, which may never start before its parent has slots.
Its own parent does ask it, once that has been filled again. But that parent's line counted only its own sends, and the half transfer was older.

**Second fix.** The line has no count any more. Whichever parent hears that a child has kept its rows lists all sends from or to that child's entities. A shard that has kept its rows is always asked by its own parent, so the line cannot miss.

| Option | Result |
| --- | --- |
| List a line at every salvage, and ask nobody | Not built. Most salvages find a child that had no slots, and so nothing torn. The feed needs the answers anyway. |
| Pass the grandchild's counts up to each ancestor | Not built. It is one more message for a number that names no entity, so an operator has to reconcile all of them either way. |
| One line with no count | Chosen. Shards no longer record where their streams ended at a release or a recovery, and exchange no positions. That code stays only for entries of release 0.6. |

The simulator used to hold the half transfers to the lines' counts. Under this line it now requires that the payer or the payee is an entity that the child has kept, which it reads from the disks.

**What is left.** If the grandchild is not asked, the first shard's feed has no gap, and a reader is refused only at the gap of the first child. By reading, it could get a commit before that which a cut-off leader logged and the grandchild never had.
A script of that did not show it with any of 20 seeds. In the one that was traced, the salvage asked the grandchild after all.

**Tests.** `a_half_transfer_is_listed_although_no_view_shows_that_the_grandchild_has_its_slots` and `a_half_transfer_is_listed_although_no_view_shows_that_the_grandchild_has_started`.
