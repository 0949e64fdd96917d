# A corrected build could not take a trial's place

**Found by** an independent tester (a model).

**How it showed.** `build try` was refused if a migrated entity had a timer for a handler that only the trials have. And once the first trial's workers had stopped, a call that it had suspended on a payout held its entity.

**Cause.** The active build had to read all values of a migrated entity but its state. And only the active build stood in for the one that had suspended a call.

**Fix.** Each value of the sample carries its entity's schema, so the check leaves a migrated entity's inputs and answers to the trial. The trial resumes a call for whose state the active build is too old.

**Cost.** The sample reads a state row for each value that is no state.

**Its effects.** Outside the corrected build's share, only the active build was given the first trial's open effects, although it might lack their service. The view now names the builds that have been on trial beside the active one, also those that were rolled back, and a trial may send their effects too.
A first fix took any build that had joined after the active one for such a trial. A tester showed that a 1% trial then sent half the payouts of a build that was rolled back, and still none of a trial that had joined before a hotfix.
The check leaves a migrated entity's requests to the trial. The cost is that a faulty trial can slow those effects too.

**What is left.** The active build must still read the first trial's timers for entities of other shards, and its requests for entities that it has not migrated.

**Tests.** `the_active_build_need_not_read_the_inputs_of_an_entity_that_a_trial_has_migrated` in the client, and `a_corrected_trial_resumes_a_paid_call_on_a_state_that_the_active_build_cannot_read` in the simulator.
`a_corrected_trial_sends_what_the_first_has_issued_outside_its_share` in the scheduler shows the effects.
