# A backup from before a worker had answered lacked audit records

**Found by** an independent tester (a model), on real processes. It was never released.

**How it showed.** The keepers restarted while the workers gave no answer. An operator changed a policy and took a backup. The restored cluster had the policy, and no record of the change.

**Cause.** Keepers read the audit log to copy the directory's records into shard 0. [The wait for a worker](originals-answer-before-the-fence.md) covered that list, so nothing was copied.

**Fix.** Shards give that list without waiting. So that `twinrun audit` gives no old log, it first puts a question that waits, as [an export does](originals-give-an-old-export.md).

**Cost.** One more question to each shard for a page of the audit log.

**Test.** `keepers_that_have_heard_no_worker_give_a_backup_with_its_audit_log_but_no_export`.
