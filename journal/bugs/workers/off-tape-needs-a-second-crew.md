# A deployment held an entity while there was no second crew

**Found by** a model that tested the SDK on real processes.

**How it showed.** Five workers at three copies were replaced by a build that makes one more call before an inline effect, while the bank took 12 s. The paid invocation still held its entity after 332 s, and every operator's order was refused.
With six workers it was repaired at once. Nothing was lost.

**Cause.** A resumed invocation that left its tape counted as a divergence, even if every copy did. It ended only after its retries, and each needs a crew that shares no machine with the last.

**Fix.** If all copies of another build than the one that suspended it attest that they have left the tape, it fails at once, and its repair runs.

**Cost.** Its caller hears that the handler has failed, and no longer that it has diverged. No divergence report is made. Replicas accept this from version 8 on.

**Alternatives.** Waiting for the limit of 300 s was not built, as larger clusters would then hold the entity for longer than before.

**What is left.** A suspended invocation whose copies really differ still waits for a fresh crew.

**Test.** `a_paid_call_that_a_deployment_takes_off_its_tape_ends_without_a_second_crew` in `testing/sim/src/staged/builds.rs`.
