# `twinrun changes --since now` gave no cursor without news

**Found by** a model that tested [the same fix in the clients](../clients/clients-feed-start.md).

**How it showed.** A consumer that restarted before its first commit had no cursor to save, started at a later `now`, and skipped a deposit.

**Cause.** The command put a cursor only on a commit's line.

**Fix.** A start from `--since` whose first page is empty writes a line with only `cursor`. Standard error was rejected, as a pipeline would not see it. Release 0.3's consumers that use `--since` must expect that line.

**Test.** The test of the feed's filters in `crates/twinrun/tests/api/history.rs`.
