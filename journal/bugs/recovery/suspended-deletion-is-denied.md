# After a restore, a deletion's key denied that it had committed

**Found by** a model, whose test of a restore with work in flight had to excuse this answer.

**How it showed.** A deletion waited for an inline effect at the cut, and committed afterwards. The restored cluster deleted the entity again, and the key answered `reply_erased` with `"committed": false`.

**Cause.** The restore failed whatever was suspended on an entity that was deleted later. It repeats the deletion by a send, which stores nothing under the key.

**Fix.** A client's deletion that is suspended there ends as done, with the version that it got in the old cluster. A key that was first used after the cut gets the same answer.

**Not chosen.** With the key left unused, a repeat could run the handler again under the key of the effect that is orphaned.

**Cost.** A restore's log has one more kind of item. The answer names no workers and no sends.

**Tests.** `a_suspended_deletion_succeeds_only_if_the_restore_repeats_it` in `crates/shard/src/tests/restores.rs`, and `a_restore_to_a_time_before_the_old_cluster_did_the_work` in `crates/twinrun/tests/backup/crossing`.
