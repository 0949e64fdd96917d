# A deadlock failed the sound call that waited behind it

**Found by** a model on real processes, in 4 of 4 runs on three workers.

**How it showed.** A sound call worked for 600 ms and then took a shared mutex, which a faulty request had since locked twice. The sound call got a final `handler_failed`.

**Cause.** The watchdog named the first step to pass the hang limit, and the waiter's had begun first.

**Fix.** The watchdog asks the kernel whether a thread waits for a lock, and since which tick. It does not name such a thread if another request's step was running when that wait began, and still is.
The worker restarts all the same, and the keepers probe each request. A handler that spins under the lock is named when its own time is up, if the worker has not yet restarted.
Work on `cx.thread` that has waited so for a second is no longer blamed for running out of time either.

Naming whichever blocked first was rejected: a holder may work under its lock while others queue, and only then deadlock.

**Cost.** A request that deadlocks on a lock which others take within about 200 ms is never named while that load lasts. It is held back for growing pauses, and each try restarts a worker.

**What is left.** The kernel cannot see a wait that spins or polls, nor who holds a lock across an `await`. Such a waiter can still be named.

**Tests.** `a_request_that_may_wait_for_anothers_lock_is_not_blamed` in `crates/sdk/src/worker/watchdog.rs`, and its converse beside it.
