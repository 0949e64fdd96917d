# A trial's code ran for the outside callers of a busy entity

**Found by** an independent tester (a model), on real processes.

**How it showed.** The trial made the lookups of 3,182 of 3,200 calls from outside its share, and each then counted as a divergence. The active build answered 44 of 239 queries of the busy entity.

**Cause.** A hosted invocation's prelude went to its host's build. Only afterwards was the whole run moved to the active build, with that tape and with the host's own steps.

**Fix.** Each invocation has its own side of the trial, which a host sets before the prelude. A change of side drops the prelude, and a run takes the invocations of one side.

**Cost.** A busy entity in the share alternates between runs of the two builds. A caller in the share that turns out to call outside it makes its lookups twice.

**Alternatives.** Ending a run at the first call of the other side was not built, as runs would have a few calls each.

**Test.** `a_trial_runs_no_prelude_for_the_outside_callers_of_a_busy_entity` and the tests beside it in `testing/sim/src/staged/builds.rs`.
