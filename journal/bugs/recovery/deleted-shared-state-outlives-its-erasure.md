# After a forced recovery, a deleted shared entity's state outlived its erasure

**Found by** the simulator: seed 43001463, at `36a67622` with the quota's fix.

**How it showed.** A deleted entity's state was still in one shard's log 300 s after the time for its erasure. No request gave it, and no alert fired.

**Cause.** Another shard had lost the commit in which it heard of the deletion. Once recovered, it told all shards its old copy. They ignored it, but their logs kept the message,
and their erasures had ended. The recovered shard had also lost the order to erase its own copy.

**Fix.** Whenever a shard finds that a copy with a state loses to one with none, it notes a deletion of version 0. That erases no row, and has the replicas purge their files in the usual time.

| Option | Verdict |
| --- | --- |
| A deletion of version 0 | Chosen. It shares the next erasure, and its alert. |
| An ordinary deletion | A copy also has no state if a recovery has lost all its entity's commits. That entity lives on, and would lose its stored replies. The second test fails that way. |
| Purge at once | News can pass a deletion with no fault at all, and each such race would rewrite every file of the shard. |
| The recovered shard tells no old copy | It cannot know that its copy is old, and it may be the only one left. |

**Cost.** One more row in each shard for each deletion of a shared entity. No released log has shared data, so all replay as before.

**Tests.** `the_old_copy_of_a_shard_that_has_lost_a_deletion_is_erased_in_every_shard`, which fails without the fix, and `a_rate_that_has_lost_all_its_commits_keeps_the_replies_of_its_new_ones`.
