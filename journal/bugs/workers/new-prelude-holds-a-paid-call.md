# A new build's prelude held a paid call's entity

**Found by** an independent tester (a model).

**How it showed.** While a call waited on an inline payout, a deployment added a lookup before its handler took the state. The call and its entity got 503 for as long as they were watched, and would have for 300 s.

**Cause.** The resumed handler asked for a prelude, which a logged tape cannot be given. Only one that [has left its tape](off-tape-needs-a-second-crew.md) ended at once.

**Fix.** A resumed handler that wants a prelude has left its tape. It fails at once, and its repair runs.

**Cost.** It no longer waits for its own build's workers to come back.

**Test.** `a_paid_call_ends_at_once_if_the_new_build_begins_it_with_a_prelude` in `testing/sim/src/staged/builds.rs`.
