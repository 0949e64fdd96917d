# `changes --follow` stopped for good some time after the authority was replaced

**Found by** a model that tested the operator's tools on real processes, with no fault.

**How it showed.** After the manual's three steps the feed went on. At the keepers' next restart it printed `UnknownIssuer; still trying` for ever, so no supervisor restarted it.

**Cause.** The command read the authority's file once. Its open links hid that.

**Fix.** After each failure it reads the file again, and connects anew if that has changed. Connecting anew after every failure was rejected, as a new client chooses its cluster afresh.

The three client libraries take the authority once, when a client is made, and Rust's takes text and not a file. The manual's steps now say to restart such programs.

**Test.** `a_follower_of_the_feed_takes_up_a_new_authority` in `crates/twinrun/tests/api/access.rs`.

That fix also read the token's file again, so a follower hung if it was a named pipe. A model found that, and the file is now read once: see `the_tokens_file_is_read_once`.
