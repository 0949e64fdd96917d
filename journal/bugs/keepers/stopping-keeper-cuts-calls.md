# A stopping keeper closes a long call with no answer

**Found by** a model that tested the HTTP API on real processes, with a planned stop.

**How it shows.** A call with `Prefer: wait=30` waits for a slow bank, or for a transfer's credit. Its keeper gets SIGTERM, waits its whole 10 s, and closes the connection with no 503 or 202. Nothing is lost: to a caller, that means that the outcome is unknown.

**Cause.** Only the feed's polls and operators' commands hear that the keeper stops.

**Why it is open.** No cure was built. To end every call at the signal, as a poll is ended, would turn the ordinary calls of each planned restart into 503s. The cure is to shorten the wait of open calls to a few seconds, which the client that a
keeper uses cannot do for a call that has begun.

**Test.** `a_keeper_that_stops_answers_a_call_that_waits` in `crates/twinrun/tests/api/access.rs` is expected to fail.

**Fixed in 0.5.** From 7 s after the signal, the keeper's client ends its open calls as if their time were up. That test now passes.
