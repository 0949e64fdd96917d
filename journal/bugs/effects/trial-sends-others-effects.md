# A trial's workers sent every entity's effects

**Found by** a model that read the scheduler. A scheduler test showed it, and it was not run on real processes.

**How it showed.** Workers on trial were drawn as senders whatever the entity. A trial of 1% with a wrong service URL, or a bug in its own `Service`, could so spoil about half of all payouts. The manual promises a fixed share of entities.

**Cause.** `draw_sender` took any worker of the two builds.

**Fix.** It takes a trial's worker only for an entity on trial. Either build may still send for those, so that they fall back as their handlers do.

**Cost.** While the active build's workers are down, the effects of entities that are not on trial wait although the trial's are up.

**Test.** `a_trial_sends_the_effects_of_its_own_entities_only` in `crates/scheduler/src/tests/builds.rs`.
