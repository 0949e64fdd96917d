# A trial's effects waited behind one that only the active build could send

**Found by** a model that tested [the fix to a trial's senders](trial-sends-others-effects.md) on real processes.

**How it showed.** With the active build's workers down and the trial's up, 1 of 22 payouts of entities on trial was sent. All were sent once the active build was back. With the fix the same script sent 19 of 19, and none of the 21 others until then.

**Cause.** A shard has one queue for each service, and stopped at the first effect that had no sender. That was right only while any sender could take any effect.

**Fix.** During a trial, an effect that has no sender and is not on trial goes to the back of the queue. One poll passes over at most 4,096, and then waits 200 ms.

**Cost.** In that state the queue's order changes, and a trial's effect waits 200 ms for each 4,096 ahead of it. Nothing changes without a trial.

**Test.** `the_effects_of_a_trial_pass_those_that_wait_for_the_active_build` in `crates/keeper/src/leader/effects/tests.rs`.
