# A run that had waited at a worker started on an old clock reading

A model found it by reading the fix in [bug-timer-early-on-stale-clock.md](bug-timer-early-on-stale-clock.md), which let a run's first step always start.

**Cause.** The reading was checked when the dispatch arrived, and not when a thread took the run.

**Fix.** Every copy drops a run or a prelude whose reading is over 5 s from its own clock when it would start. The keeper learns that at its next roll call, and dispatches it again.
Checking on the lead alone was rejected, since followers and spares can make a crew without it.

**Cost.** A pool whose queues are over 5 s long wastes the copies of runs that other copies drop. That was not measured.

**Test.** `work_that_waited_for_a_thread_until_its_clock_reading_was_stale_does_not_start` in `crates/handler/tests/engine.rs`.
