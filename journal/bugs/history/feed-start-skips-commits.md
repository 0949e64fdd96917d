# The feed skipped commits when it started at `now` or at a time

**Found by** models that tested release 0.3.

## At `now`

**How it showed.** A follower's keeper was paused during its first long poll. The follower asked another keeper, and never got a deposit that was made in between.

**Cause.** The keeper fixed "now" and then held its answer, so the reader had no cursor, and its repeat took a later "now".

**Fix.** A start at `now` is answered at once, with an empty page and a cursor.

**Test.** `a_start_at_now_gets_its_cursor_without_waiting_for_news` in `crates/twinrun/tests/api/history.rs`.

## At a time

**How it showed.** 2,000 calls were resumed 35 s after the bank had answered them. A feed since a time between the two lacked 5 of 9 deposits.

**Cause.** The search bisected pages by their own times, and allowed for 30 s of disorder. A resumed call keeps the time of the bank's answer, however long it waits.

**Fix.** Every 32nd page adds a row with the latest time of any commit so far, and the search bisects those rows. Entries of protocol 5 replay with the old search.

| Option | Why not |
| --- | --- |
| Allow for more disorder | An outage has no bound. |
| Always start at the first page | It is right, but reads the whole history each time. |
| Keep the time in each page | It changes a stored format, and does nothing for the pages that exist. |

**Cost.** Each page is parsed once more, and 64 KiB of history get one more row. Pages of earlier releases are indexed three blocks for each new one. Until the index reaches a time, a feed that starts there reads on from the index's end, which is slow in a long history.

**Test.** `a_search_for_a_time_skips_no_commit_however_many_late_ones_follow` in `crates/shard/src/history/tests.rs`.
