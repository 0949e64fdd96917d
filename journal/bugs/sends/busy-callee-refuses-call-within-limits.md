# A call within the limits was refused once its callee was busy

**Found by** an independent tester (a model), on real processes.

**How it showed.** A caller of 900 kB called entities of 1.3 MB in all. When one of them was busy, it got 503 for passing the limit of 2 MiB.

**Cause.** The leader added up what it had borrowed. At a host, that includes the caller's state and leaves out the host's.

**Fix.** It adds up the states of the called entities, wherever the invocation runs, as the test kit does.

**Cost.** A call that is over the limit no longer passes at a busy callee. A host reads the size of its state for each hosted call.

**Alternatives.** None was tried.

**Test.** `a_call_within_the_limits_commits_although_a_callee_is_busy` and `a_call_over_the_limits_is_refused_although_a_callee_is_busy` in `testing/sim/src/staged/calls.rs`.
