# A hash map with both a NaN and an infinity made copies diverge

**Found by** a model on real processes.

**How it showed.** Of 40 calls that stored both in a `HashMap`, 14 ended as `diverged` where all should have failed.

**Cause.** The message named the first such value, and each copy met another first.

**Fix.** One message serves for all of them.

**Test.** `floats_that_would_not_read_back_are_refused` in `crates/proto/tests/json.rs`.
