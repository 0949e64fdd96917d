# A worker far over its memory limit lost its open effects

It was a known issue. A worker that passed its limit by a quarter restarted at once, so one greedy handler made other entities' payouts unknown.

**Cause.** A thread cannot be killed, and the restart was the only way to stop it growing.

**Fix.** The watchdog halts the user's code instead. A signal puts each thread that is in it to sleep for good, as a crash does, and no thread enters it again. The worker ends its keepers' links, so that they count its runs as lost, and then drains as usual.
It still restarts at once if it grows by another quarter, as a thread that `main` started could make it. At first [the signal never arrived](../workers/memory-halt-never-halts.md).

A model's lead about the rule for naming a request was right too. The allocator's count ran over a whole run, so a step could be named, and fail for good, for memory that earlier steps had kept. The count now starts again at each step and event.

**Cost.** The process holds its memory for as long as its effects take. A thread that is halted with a lock which the main thread needs still costs the effects, after 3 s.

**Tests.** `a_worker_far_over_its_memory_limit_still_finishes_its_effects` and `a_handler_is_not_named_for_memory_that_earlier_steps_of_its_run_took` in `crates/twinrun/tests/worker`.
`a_handler_that_eats_memory_costs_a_restart` took the end of the first link for the restart, and now waits for the second too.
