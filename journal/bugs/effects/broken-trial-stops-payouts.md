# A trial with a broken service stopped the payouts of its whole shard

**Found by** a model that tested [the choice of an effect's first sender](deployment-parks-paid-effects.md) on real processes, before any release had it.

**How it showed.** A trial's workers had a wrong URL for the bank, and one entity on trial paid a batch of 300. None went out in 151 s, and neither did 100 payouts of entities that were not on trial.

**Cause.** Every first try went to the trial, so the circuit breaker opened. Each probe was another first try, and the retries that the active build would have sent waited behind the backlog.

**Fix.** No build is preferred from a failed attempt until the service next answers, nor for 10 s after it has said that it is busy, as a second model showed the same with 429 and 503. Dropping the preference only while the breaker is open would let the backlog open it again after every 16 effects.

**Cost.** A first try that follows a failure may go to the other build, whose answer the issuer may have to [hold up](deployment-parks-paid-effects.md#what-is-left).

**What is left.** Both builds share one pace, and about half of the first tries still go to the trial. If its URL answers 429 or 503, a backlog of 300 held up other entities' payouts for up to 124 s. Release 0.3 starves them too. `known_issue_a_trial_whose_workers_get_429_slows_no_payout_outside_its_share` in the simulator shows that.

**Test.** `no_build_is_preferred_while_a_service_fails` in `crates/keeper/src/leader/effects/tests.rs`.
