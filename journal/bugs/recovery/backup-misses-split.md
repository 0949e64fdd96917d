# A verified backup restored with half a shard unavailable

**Found by** a model that tested this build on real processes.

**How it showed.** A backup took its view from the stale side of a partition, while a split that used a spare was in its handover. After the restore, 9 of 100 accounts got 503 for good.

**Cause.** The cut's check noticed an unknown split only by its child's number, and a spare is in every cut. The restored parent went on with a handover that the view lacked.

**Fix.** `backup` gives up a cut with a handover that its view lacks, and takes another. For backups that exist, a restored parent orders the split again, as it does [after a recovery](recovery-forgets-a-split.md).

That did not heal a backup which names another split, as one that was cancelled before. So `restore` now takes the split from the parent's rows, where they show a handover that the manifest lacks.
That choice has a unit test. No such backup was restored on real processes.

**Cost.** In a restored cluster, a leader reads one more row for each new view.

**Tests.** `a_handover_that_the_view_lacks_is_found` and `a_restored_parent_brings_back_a_handover_that_its_backup_lacks`.
