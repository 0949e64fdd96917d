# A paused outcome handler keeps a circuit breaker open

**Found by** a model that tested the system on real processes. It is not fixed.

**How it shows.** An outcome handler is paused. A bank hangs up on 120 payouts, and is healthy from then on. It gets 123 of 600 new payouts in 40 s, one a second from each shard, although it answers each with 200. Nothing is lost.

**Cause.** A broken connection counts against a service as soon as the worker reports it. An answer counts only once a crew has judged it, which takes a run of the outcome handler.

**Why it is open.** A keeper cannot read an answer. If any answer closed the breaker, a gateway that answers 504 would be sent the whole backlog, and each of those payouts could become `unknown`.
Judging answers while their handler is paused would run code that an operator has stopped. Both cures were rejected on reading, and neither was built.

**What to do.** Resume the handler.

**Test.** The expected failure `known_issue_answers_that_wait_for_a_paused_outcome_handler_close_the_circuit_breaker` in `crates/keeper/src/leader/effects/tests.rs`.
