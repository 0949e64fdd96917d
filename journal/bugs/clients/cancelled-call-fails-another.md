# A call failed for good because of a state that never committed

A model that tested the system found it, with no fault. Calls A and B shared a run, and B hung only on the state that A left. A was cancelled. B got a final `handler_failed`, although it commits on every state that its entity ever had.

**Cause.** An incident named only the request. The same went for a state from a withdrawn guess, and for a committed state that had since changed.

**Fix.** An incident's seal now also covers the state that the handler ran on, unless it ran in a prelude. The scheduler and every replica count only those that hold for the present state. Others only make the request a probe.
Its fields are unchanged, so old log entries apply as they did. A request that a worker has named goes first in its entity's next run, or calls and sends would take turns and move the state between its probes.

The other final verdicts were read for the same mistake. A divergence, a refusal and an expiry all carry attestations over the input, which replicas check against their own state.
One more wrong name was found by reading: the destructors of a cancelled run ran under the name of the handler that was played last. That is mended, and has no test.

**Cost.** A deadly request that first runs behind another costs up to two crews' worth of restarts, where it cost one. Its entity waits for three more probes: 15 s for a hang. A handler that waits too long [no longer needs them](../sends/overdue-send-holds-entity.md).

**Tests.** `a_request_that_hung_a_crew_on_another_state_is_run_again` (scheduler), `a_request_fails_only_for_what_it_did_on_the_present_state` (shard), and `a_request_is_named_only_for_the_state_that_it_ran_on` (a real worker).
