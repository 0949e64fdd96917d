# A call that could never go on held its entity for 300 s

**Found by** an independent tester (a model), as [what an earlier fix left](failed-leg-holds-entity.md).

**How it showed.** After an inline effect, a handler asked to be retried because of a good answer, a timeout, or a failed lookup that had shaped the effect. Its entity served nobody for 300 s, and the call then failed.

**Cause.** Each resumption played the same tape on the same state, and so gave up in the same way.

**Fix.** If the handler itself gives up, and no play of that resumption has taken a new event or called another entity, each copy fails the call at once (`is_stuck` in `handler/src/invocation/player.rs`). `on_orphan` then runs.
A call that cannot go on for another cause, such as a state that its build cannot read, still waits for a build that can.

**Cost.** A corrected build that arrives within the 300 s no longer saves such a call.

**What is left.** The call still fails. To ask a good answer again would break the promise that an earlier call gives what it gave before, so the three tests that want it to recover are still expected to fail.
A handler that asks something new at each resumption, and gives up whatever the answer, still holds its entity for 300 s.

**Tests.** `a_handler_that_would_give_up_at_every_resumption_frees_its_entity_at_once`, and the one after it in `testing/handlers/tests/context.rs`.
