# A feed's cursor of release 0.2 could read on past lost commits

**Found by** reading: release 0.3's changelog lists it.

**How it showed.** A cursor of 0.2 that was first used after `recover --accept-data-loss` was accepted once the shard had grown past it again. Its consumer kept the lost commits, and skipped as many new ones.

**Cause.** Such a cursor has places and no seal over the commits before them, so nothing can show whether those still stand.

**Fix.** It expires if any shard that it has read from was ever recovered by force. A leader's term shows that, and clients know the terms already, so no message changes.

**Cost.** It also expires if the recovery lost nothing, or came before the cursor was made. Use it once before a recovery, and it has a seal.

**Test.** `a_cursor_past_lost_commits_stays_expired_however_the_shard_grows` in `crates/twinrun/tests/backup/lost_commits.rs`.
