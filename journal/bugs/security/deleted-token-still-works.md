# A deleted token went on working

**Found by** models that tested release 0.3.

**How it showed.** A token was deleted from `twinrun.toml` in an edit that also had a misspelt setting, and still withdrew money. A waiting poll of the feed was given commits that were made 5 s after its token was deleted. The same poll kept a stopping
keeper for 10 s, and was then cut off with no answer.

**Cause.** A faulty file was ignored whole. A request's token was checked only when its head arrived. Nothing ended a poll when the port closed.

**Fix.** A faulty file now withdraws what it no longer has. It may not be TOML at all, so a token survives if its hash and its scope still stand together outside comments, and the names under `revoked` are added. Ending every token on any mistake was
rejected, as one typo would stop all payments. A model that tested this fix kept a deleted token alive with a Latin-1 letter in a comment, as such a file counted as unreadable. Nodes now replace bytes that are not UTF-8.

A request's token is checked again once its body has come, and before it is answered. A write whose token has gone by then gets 503, because 401 would say that it did not run. A closing connection ends its poll as a hang-up does.

**Cost.** Two more SHA-256 hashes of the token for each HTTP request. A `twinrun.toml` that [stays empty](empty-file-ends-tokens.md) now ends every token until it is mended.

**Tests.** `a_faulty_file_withdraws_what_it_no_longer_has_and_nothing_else` and `a_comment_in_another_encoding_keeps_no_deleted_token_alive` in `crates/net/tests/links.rs`, and `crates/twinrun/tests/api/access.rs`.
