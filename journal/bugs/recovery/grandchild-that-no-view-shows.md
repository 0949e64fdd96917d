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

**Tests.** `a_half_transfer_is_listed_although_no_view_shows_that_the_grandchild_has_its_slots` and `a_half_transfer_is_listed_although_no_view_shows_that_the_grandchild_has_started`.

## The feed gave an undone commit

If the grandchild was not asked, the first shard's feed had no gap. It gave a debit that a cut-off leader had logged, and that the grandchild never had.

A script of that passed with 20 seeds, and so it was long known only from reading. Its surviving keeper led the directory, and logged the grandchild's start without committing it. The recovery committed that entry, so the salvage asked after all.
Once that keeper is cut off from the directory 3 s earlier, the script shows the bug.

**Fix.** The roll call shows what no view does: that the grandchild has slots. So `recover` refuses a shard that still has those slots' rows, until every keeper's view shows that the grandchild has started.
The operator recovers the directory and the grandchild first, which then reports its split. A grandchild with no slots has kept nothing, and holds nobody up.

| Not chosen | Why |
| --- | --- |
| Let the salvage wait for every grandchild | One with no log starts only after its parent has slots, which waits for the salvage. Only the roll call tells the two apart. |
| Take a grandchild that cannot be asked to have kept its rows | It takes a new step in the log, and expires cursors at commits that stand. |
| Have `recover` write the start into the view | Two views would have one version, and a directory that has a leader takes no view from it. |

**Cost.** One more `recover`, if the disks were lost just as a split of a split's child ended.

**Tests.** `the_feed_gives_no_commit_that_an_unknown_grandchild_never_had`, `a_shard_is_not_recovered_while_its_unknown_grandchild_has_no_leader`, and the planted `salvage-unknown-heir`.
