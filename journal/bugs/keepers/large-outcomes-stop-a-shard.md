# One request with 1,000 sends stopped its shard for half a minute

A model that tested release 0.3 found it, with no fault. Each receiver emitted an event of 250 KB.

**Cause.** Only runs on large states were held back. Large outcomes of small states were logged as they came, so both followers fell far behind, were paced as if they were catching up, and every other item waited.

**Fix.** A run whose outcomes are well over what its state foretold waits at the leader until less than 1 MiB of such runs is unproven (`endings/large.rs`). Smaller ones pass.
Starting no run while the log is ahead was rejected: the burst is at the workers already, and small calls would wait too.

**Cost.** Such outcomes are logged at about 1 MiB for each round of replication.

**Test.** `a_burst_of_large_new_states_holds_up_no_other_account` in `testing/sim/tests/cases/rooms.rs`.
