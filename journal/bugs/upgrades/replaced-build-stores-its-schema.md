# A build that had been replaced twice could still store its later schema

**Found by** an independent tester (a model), who read the code.

**How it showed.** In the simulator and on real processes, a slow or suspended call of a build of schema 2 committed after two more changes of builds. The active build could not read its entity.

**Cause.** A fence ended once a third build was active, and a change fenced only the active build and the trial.

**Fix.** A fence stops its builds for as long as they are neither active nor on trial. A change fences every build of a later schema that still has a listed worker.

**Cost.** A call that a once fenced build has begun gets 503 whenever that build is replaced again. A change of builds waits for the silent workers of each earlier build.

**Alternatives.** Stopping every replaced build was not built, as each deployment would then turn away the calls that are in their preludes.

**Test.** `a_rolled_back_build_stores_no_later_schema_once_a_third_is_active` in `testing/sim/src/staged/builds.rs`, and `a_replaced_build_that_resumes_a_call_stores_no_schema_that_the_active_one_lacks` in `crates/twinrun/tests/handlers/deployments.rs`.
