# Half transfers went unlisted, and the feed gave undone commits, if only a split's grandchild survived

**Found by** an independent tester (a model), on real processes.

**How it showed.** Shard 0 split off shard 1, and that split off shard 2. `recover` took shard 0 from a disk that had missed both splits, and shard 1 had lost all three disks.
Shard 2 kept 6 debits whose credits were gone, and no line of `twinrun sends` covered them. The feed gave 13 commits that were in no history.

**Cause.** A salvage asked only its direct children whether they had kept their rows. Shard 1 had none, so shard 0 wrote no gap, marked no commit as undone and listed nothing.

**Fix.** A salvage also asks each later descendant that has some of the released slots, and waits for the answer. That shard has the ancestor's pages from the forks, and each handover
now passes on where the ancestors' streams ended. So it answers as the child would have, and the lines have their counts.

**Rejected.** Having the child pass its own child's answer up. The child has that only after its parent's salvage has ended, and readers would have gone on by then.

**Cost.** Such a salvage waits for those descendants to answer. A cursor also expires at the parent's last commits to the lost child's entities, although those stand. It would expire at the gap behind them anyway.
[A later fix](grandchild-that-no-view-shows.md) asks a grandchild that the slot map lacks.

**Tests.** `a_half_transfer_is_listed_if_only_a_grandchild_has_kept_its_debit` and `the_feed_gives_no_commit_that_a_grandchild_never_had`.
