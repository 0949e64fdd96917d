# One keeper's fast clock expired keys and commits early

**Found by** an independent tester (a model), on real processes.

**How it showed.** With one keeper's clock 4 s ahead, committed keys got `key_expired` up to 2.7 s early. `--keep-history` had the same fault.

**Cause.** Both went by the witnessed time, which is the leader's own clock whenever two machines are within 5 s of it.

**Fix.** `expiry_time` puts that time back to what a worker on another machine has reached too, as timers already did. Keys, history and the start of an erasure use it.

**Also considered.** Using the earlier of the two sealed readings, or subtracting 5 s, which replicas could check. Readings are up to 4 s old, so either would keep every key for seconds too long, and need a new rule for log entries.

**Elsewhere.** Claims and windows of deduplication allow for the 5 s already. A suspended handler's 300 s are also counted by the monotonic clock.
Two things in the archive still go by one clock: `--keep-archive` can delete a cut up to 5 s early, and a keeper shows a deleted entity's archived commits as erased by its own.

**Cost.** Each pass of a leader looks at every worker's last reading, which was not measured. Replicas still allow 5 s, so a leader whose wall and monotonic clocks both jump can be that early.

**Tests.** `a_leaders_clock_that_is_ahead_by_too_little_to_be_refused_expires_no_key` in `testing/sim/tests/cases/dated_keys.rs`, and `a_leaders_clock_that_is_a_little_ahead_expires_no_commit_early` in
`crates/twinrun/tests/api/retention.rs`. The erasure's part has no test of its own.
