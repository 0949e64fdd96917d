# `safe-to-stop` let every worker of a trial stop

**Found by** a model that tested the operator's tools on real processes, with no fault.

**How it showed.** With a schema change on trial at 50%, the command exited 0 for each of the trial's six workers in turn. The 54 of 100 entities that the trial had migrated then answered 503.

**Cause.** It counted only the active build's workers, as entities on trial fall back on that build. But that build cannot read a state that the trial has migrated.

**Fix.** A build on trial must keep two crews too.

**Cost.** The workers of a trial that has no more than two crews are not safe to stop until it ends.

**Test.** `a_worker_is_not_safe_to_stop_while_a_trial_needs_it` in `crates/twinrun/tests/handlers/builds.rs`.
