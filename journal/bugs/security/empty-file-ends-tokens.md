# A configuration that was being saved ended every token

**Found by** a model that read [the withdrawal of tokens by a faulty file](deleted-token-still-works.md). It was reproduced on a node's own reloading thread.

**How it showed.** An editor or `cp` empties `twinrun.toml` and then writes it. If that took over 200 ms, the node withdrew every token until its next reading, and callers got 401.

**Cause.** An empty text is a faulty file that has no tokens.

**Fix.** A file that is empty is left alone until it has been so for 10 s. The node goes on following its other files meanwhile. Never believing an empty file was rejected, as someone may empty it to lock everyone out.

**Cost.** That lockout takes 10 s longer.

**Test.** `a_file_that_is_empty_while_it_is_saved_withdraws_nothing_unless_it_stays_so` in `crates/net/tests/links.rs`.
