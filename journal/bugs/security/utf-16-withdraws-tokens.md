# A configuration that was saved as UTF-16 withdrew every token

**Found by** a model that read the operator's tools. A test on a running node then showed it.

**How it showed.** Windows PowerShell's `>` writes UTF-16. A node that read such a `twinrun.toml` refused every token, with a syntax error that did not name the encoding.

**Cause.** A faulty file withdraws each token whose entry is no longer whole, and as UTF-8 none was.

**Fix.** A file that begins with the byte order mark of UTF-16 is read as that. This covers tokens and certificates too. A clear error was rejected, as a token that the edit had deleted would have stayed valid.
UTF-16 without a mark is still a faulty file.

**Test.** `a_file_that_is_saved_as_utf_16_withdraws_only_the_token_that_it_lacks` in `crates/net/tests/links.rs`.
