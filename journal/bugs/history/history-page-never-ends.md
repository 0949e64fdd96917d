# One large commit made a history unreadable oldest first

**Found by** a model that fuzzed histories on real processes, with no fault.

**How it showed.** After one commit with 140 KB of events, a page of 1,000 took 8 to 12 s, and Python's `history(order="oldest")` always raised `Unavailable`.

**Cause.** Oldest first, the reader asks for a window of versions, and halves it until the answer fits. The window never grew again, so each later commit cost two entries in the log. A page had no bound on its time.

**Fix.** The window doubles after each answer that fits. Such a page, once it has commits, ends after 2 s, as the feed's does.

**Cost.** In a history of only large commits, every second question is too wide and is asked again.

**Test.** `one_large_commit_does_not_make_a_history_ask_for_each_later_one` in `crates/twinrun/tests/handlers/feed.rs`.
