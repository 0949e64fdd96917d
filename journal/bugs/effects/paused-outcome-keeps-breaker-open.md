# A paused outcome handler kept a circuit breaker open

**Found by** a model that tested the system on real processes. It is fixed for HTTP services.

**How it showed.** An outcome handler was paused. A bank hung up on 120 payouts, and was healthy from then on. It got 123 of 600 new payouts in 40 s, one a second from each shard, although it answered each with 200. Nothing was lost.

**Cause.** A broken connection counts against a service as soon as the worker reports it. An answer counted only once a crew had judged it, which takes a run of the outcome handler.

**Fix.** An HTTP answer's encoding starts with a mark and its status. While the outcome handler is paused, the leader paces by that: 200 to 299 closes the breaker, and 500 or more counts as a failure. The status decides no effect, and no format has changed.
On real processes, the bank then got all 600 new payouts within 15 s, where it had got 4.

**Rejected.** If any answer closed the breaker, a gateway that answers 504 would be sent the whole backlog, and each of those payouts could become `unknown`.
Judging answers while their handler is paused would run code that an operator has stopped.

**Cost.** A service that answers 200 with a page that proves nothing gets the backlog during such a pause, as it always did if its breaker was closed. One that refuses payouts with 500 is slowed during it.

**What is left.** A keeper cannot read the answers of a service that is not HTTP, so its breaker stays open until the handler is resumed.

**Tests.** `http_answers_that_wait_for_a_paused_outcome_handler_set_the_pace_by_their_status` and the expected failure after it, in `crates/keeper/src/leader/effects/tests.rs`.
