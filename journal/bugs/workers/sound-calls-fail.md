# Sound calls got a final `handler_failed`

A model that tested release 0.3 found three causes on real processes, each with no fault.

## Joined legs woke a million times

Twelve legs of a `join_all` each took the state and awaited an inline payout. The invocation failed for waking a million times, after 7 of the 12 payouts.

The legs share one waker, each registered it at every poll, and the task was polled once for each wake. So polls grew as the factorial of the legs. One poll now answers all the wakes
before it. The limit also counts from the last event and no longer from the start, since 1,500 spawned tasks that wait for the state pass a million polls in all.
A stored tape that depends on the old order of polls [is played by the old rules](../effects/joined-effects-share-an-id.md).

Test: `many_legs_take_turns_with_the_state`.

## Abandoned work kept the threads

400 calls each gave up on 40 s of work in `cx.thread`. A call with 1 ms of work then waited behind them, and failed for running over 60 s.

Work that nobody waits for is now withdrawn if it has not begun. Work that is wanted can fill the threads too, so a worker does not report a request whose work queued for a second or more
behind that of other requests. The keeper gives the attempt up at 60 s and makes another. Stopping the worker's clock while work queues was rejected, as the keeper's would go on.
The cost is that a handler which really is too slow is not failed while the threads are crowded.

Tests: `work_that_nobody_waits_for_is_not_begun`, `work_is_crowded_out_only_by_that_of_another_request` and `a_request_is_not_blamed_for_threads_that_others_held`.

## Another request's memory

One request gathered memory between waits. A sound one was in a `cx.thread` on the same crew when the workers passed their limit, and was blamed because it alone held a thread.

A worker now blames only code that has itself taken over half of the limit since it last awaited. The SDK's allocator counts that, outside its cache of small blocks.
With another allocator it goes by the thread's page faults. Faults alone were rejected, as they miss huge pages and memory that is used again. Believing only a probe was rejected too,
since a probe shares its worker with other requests.

The cost is an addition for each allocation that reaches mimalloc, which was not timed. A request that gathers memory between waits, or on a worker that is already half full,
is withheld with 503 and not failed.

Test: `memory_is_blamed_only_on_code_that_took_most_of_it`.
