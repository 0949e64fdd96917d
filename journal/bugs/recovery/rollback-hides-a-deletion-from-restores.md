# A rollback hid a deletion from later restores

**Found by** an independent tester (a model), by reading.

**How it showed.** An entity was deleted, and the disks were rolled back to before that. A restore to a time before the deletion then brought the entity back, although the archive had the deletion.

**Cause.** A restore took the later deletions from the last cut alone, and the cluster had forgotten this one by then.

**Fix.** It also reads the last cut before each loss that follows the restored cut. Nothing else was tried.

**Test.** `a_restore_to_before_a_deletion_applies_it_although_the_disks_have_forgotten_it`.

**Cost.** Such a restore replays one more base for each loss. One that keeps the books as they are since the rollback still has the entity, as the cluster does.
