# A run that had waited at a worker started on an old clock reading

A model found it by reading the fix in [bugs/sends/timer-early-on-stale-clock.md](../sends/timer-early-on-stale-clock.md), which let a run's first step always start.

**Cause.** The reading was checked when the dispatch arrived, and not when a thread took the run.

**A fix that made overload last, and is undone.** In `0225b11` every copy dropped a run whose reading was over 5 s from its own clock when it would start. A model that tried to break that offered
handlers of 1 s at twice the peak for 30 s. Each run then reached the front of its queues at about that age, so one copy dropped it and the others were wasted. Commits fell from 96 a second to between 12 and 27, and stayed
there at 60% of the peak. Release 0.3 held 94 to 99.

**Fix.** The harm of an old reading was a timer that fired early, and [a delay now counts from the commit](../sends/replay-fires-timer-early.md) if the handler's clock is old. `now()` is the time of the dispatch,
which lies between the call and its answer, and which every copy checked when it arrived.

**Tests.** `work_starts_however_long_it_has_waited_for_a_thread` in `testing/handlers/tests/engine.rs`, and `a_delay_does_not_run_out_while_its_handlers_clock_stands_still`.
