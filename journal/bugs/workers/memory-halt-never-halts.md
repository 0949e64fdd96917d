# The halt for memory never halted a handler

A model that tested [the fix](../effects/memory-limit-loses-effects.md) found it. One greedy call still made 27 of 271 paid payouts unknown. The fix's test passed only if it ended before the watchdog's next ticks, and it failed once on a busy host.

**Cause.** The halt sends SIGURG, which handlers' threads blocked. So the handler ran on to the ceiling, where the worker restarts at once.

**Fix.** Those threads leave SIGURG open. Two races with the same result were found by reading, and have no test of their own:

- The ceiling was measured before the signal was sent, so a watchdog that lost its core in between set it too low. It is now measured afterwards.
- A thread that was just entering the user's code could miss both the flag and the signal, and grow for a tick. It now reads the flag once the signal can stop it.

**Cost.** None beyond that of the first fix.

**Test.** `a_worker_far_over_its_memory_limit_still_finishes_its_effects` now holds the bank's answer for 2 s after the halt, and failed without the fix.

`a_handler_is_not_named_for_memory_that_earlier_steps_of_its_run_took` failed on the same host, and that test was wrong. A worker starts no further step of a run that it has had for 2 s, and reports the steps so far. The test took that report for a failure, as a pause of 2.5 s showed. It now dispatches the rest, as a keeper would.
