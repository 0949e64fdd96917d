# Other calls' computing used up a handler's timeout

A model that tested the system queued 3 s of computing on one entity, ahead of a call with `cx.timeout(1 s)`. The timeout expired at once, and the handler committed on that.

The executor read the clock once for a whole run, and counted every sleep and lookup from then. It now reads the clock when a wait starts. Moving the waits on after
the run has returned would also have done, but a run needs the clock between its steps anyway, [to stop in time](../sends/timer-early-on-stale-clock.md).

It costs one clock reading for each wait.

Test: `a_sleep_counts_from_its_own_start_and_not_from_its_runs` in `testing/handlers/tests/engine.rs`.
