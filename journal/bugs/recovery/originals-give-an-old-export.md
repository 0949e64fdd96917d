# Replaced disks gave a whole export before a worker had answered

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `disk moved` and a confirmed deposit, the originals started while the workers were paused. `get` and `export --type` failed, but `twinrun export` gave the old balance and a feed cursor.

**Cause.** An export of all types is taken as a backup, which [does not wait for a worker](originals-answer-before-the-fence.md).

**Fix.** The command first puts a question that waits to every shard (`await_current_data`).

**Cost.** One more connection, and one question for each shard. With all workers out of reach, take a backup and export that.

**Test.** `keepers_that_have_heard_no_worker_give_a_backup_with_its_audit_log_but_no_export`.
