# Lists rounded integers of over 64 bits

**Found by** a model that tested the system.

**How it showed.** An effect, a parked send and a timer with the amount 123456789012345678901 were listed with 1.2345678901234568e+20.

**Cause.** Memos and inputs were parsed into `serde_json::Value`, and so was each whole answer.

**Fix.** They stay text from the shard's row to the answer. The `arbitrary_precision` feature of `serde_json` was rejected, as it would change how every program that links the client reads numbers.

**Cost.** In the Rust client, `memo` and `input` of the reports are a `Box<RawValue>`.

**Test.** `a_listing_keeps_every_digit_of_a_wide_amount` in `crates/client/src/admin/paging.rs`.
