# A restore took an earlier restore's timeline, and any restore resumed paused handlers

**Found by** models that tested release 0.3.

**How it showed.** A backup was restored as a drill, and its services were resumed. It was later restored again, while one keeper still had the drill's disk. The two fresh keepers joined the drill's timeline and
view, so nothing was paused, and a client's retry paid a payout again. Separately, a handler that was paused in the backup ran its held sends as soon as the restored cluster started.

**Cause.** A restored keeper compared only the backup with its peers', which is the same for every restore of it. The manifest had no paused handlers.

**Fix.** A restored disk draws a random ID when its keeper first starts. The keeper that draws the timeline lists those IDs in the view, and a restored keeper exits if it meets a timeline that began without its own.
The ID is drawn at the start and not by `restore`, so that copies of one freshly restored disk differ too. The manifest, in format 4, holds the paused handlers.

Joining only a timeline in which no shard has started was rejected. A slow founder of the right restore would have been refused, and a drill that was stopped early would have been taken.

**Cost.** A keeper that is restored after the cluster has started is refused, and must be emptied. It then copies its shards from its peers. Backups of earlier releases do not say which handlers were paused.

**Tests.** `a_restored_keeper_does_not_join_an_earlier_restore_of_the_same_backup` and `a_handler_that_was_paused_in_the_backup_stays_paused`, in `crates/twinrun/tests/backup/histories.rs`.
