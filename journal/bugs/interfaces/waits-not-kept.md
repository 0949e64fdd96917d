# A history, the feed and `shard split` outlasted the wait that they were given

**Found by** a model that tested release 0.3.

**How it showed.** With two keepers paused, a history or the feed with `Prefer: wait=1` got its 503 after 10 s. With one keeper down, `twinrun shard split 0 --wait 2` still ran after 20 s.

**Cause.** The two requests used the client's default patience. `shard split`, its `--cancel` and `node drain` polled with no bound.

**Fix.** A history waits for each answer as long as it is told. So does the feed, but from 1 to 10 s, as its wait is chiefly for news and is often 0. The commands end with 75 if `--wait` is given and ends. Applying the default of 10 s to them was rejected, as scripts rely on a drain being done when its command is.

**Test.** `a_split_that_waits_for_a_keeper_outlasts_the_wait_of_its_command` in `crates/twinrun/tests/api/history.rs`. The HTTP waits have no test in the project, as it would have to time them.
