# A request that hung at a busy callee was never withheld

**Found by** an independent tester (a model), on real processes.

**How it showed.** While its client repeated it, it restarted 20 workers in 75 s, against 3 with an idle callee. The busy entity nearly stopped.

**Cause.** Hazards went by the seal of the send that brought the request to its host, and each repeat came in a new send.

**Fix.** Workers, schedulers and replicas all name a hosted invocation by the seal of its client's request.

**Cost.** Replicas check such a failure by another seal from version 8 on.

**Alternatives.** None was tried.

**Test.** `a_request_that_hangs_at_a_busy_callee_is_withheld` in `testing/sim/src/staged/calls.rs`.
