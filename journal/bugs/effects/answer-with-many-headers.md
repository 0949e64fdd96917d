# An answer with over 100 headers makes a payout unknown

**Found by** a model that tested effects on real processes.

**How it shows.** A bank answered 200 with 120 short headers, and the payout became `unknown`: "the answer cannot be read: message head is too large". With 90 it was paid. Nothing was sent twice.

**Cause.** The worker's connection limits an answer's head to 64 KiB, and leaves hyper's own limit of 100 headers in place (`crates/sdk/src/service/http/connection.rs`). Hyper's `max_headers` would raise it, which was not tried.

**Test.** `known_issue_an_answer_may_have_120_short_headers` in `crates/sdk/tests/http_service.rs` is expected to fail.

**Fixed in 0.5.** The limit is 1,024, and folded headers are unfolded. The test is now `an_answer_may_have_a_thousand_headers_and_folded_ones`.
