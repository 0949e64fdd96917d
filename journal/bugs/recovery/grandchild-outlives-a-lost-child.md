# Half transfers went unlisted, and the feed gave undone commits, if only a split's grandchild survived

**Found by** an independent tester (a model), on real processes.

**How it showed.** Shard 0 split off shard 1, and that split off shard 2. `recover` took shard 0 from a disk that had missed both splits, and shard 1 had lost all three disks.
Shard 2 kept 6 debits whose credits were gone, and no line of `twinrun sends` covered them. The feed gave 13 commits that were in no history.

**Cause.** A salvage asked only its direct children whether they had kept their rows. Shard 1 had none, so shard 0 wrote no gap, marked no commit as undone and listed nothing.

**Not fixed. Tried:** the salvage also asks each later descendant that has some of the released slots, and each handover passes on where the ancestors' streams ended.
Both tests and the tester's script then passed. It was held back as one of 200 fresh seeds of `--lost-split --purses` failed, [which also fails without it](part-of-a-call-runs-twice-after-a-lost-split.md).

**Tests.** `known_issue_a_half_transfer_is_listed_if_only_a_grandchild_has_kept_its_debit` and `known_issue_the_feed_gives_no_commit_that_a_grandchild_never_had`.
