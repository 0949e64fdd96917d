# A `metrics` token was given the view, and a log quoted a token

**Found by** a model that tested release 0.3.

**How it showed.** `twinrun get --placement` worked with a `metrics` token, whose answer held the whole view with the salt. A token that was pasted into the wrong place in `twinrun.toml` appeared in the keeper's log.

**Cause.** A keeper told its standing to any token. The TOML parser's message, which quotes a misplaced value, was passed on.

**Fix.** A standing needs the `read` scope. A mistake's message leaves out the secret part of anything that begins as a token does.

**Cost.** None.

**Tests.** `a_metrics_token_is_not_given_the_view` in `crates/twinrun/tests/api/access.rs`, and `a_mistake_in_the_configuration_names_its_line_and_its_fix`.
