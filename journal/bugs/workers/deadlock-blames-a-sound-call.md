# A deadlock failed the sound call that waited behind it

**Found by** a model on real processes, in 4 of 4 runs on three workers.

**How it showed.** A sound call worked for 600 ms and then took a shared mutex, which a faulty request had since locked twice. The sound call got a final `handler_failed`.

**Cause.** The watchdog named the first step to pass the hang limit, and the waiter's had begun first.

**Fix.** The watchdog asks the kernel whether a thread waits for a lock, and since which tick. It does not blame such a thread if another request's step was running when that wait began, and still is.
It names the request that has waited longest, on a state that no entity has. The keepers then probe that one and hold it back, and fail it only once a crew has seen it hang alone. A handler that spins under the lock is named when its own time is up, if the worker has not yet restarted.
Work on `cx.thread` that has waited so for a second is no longer blamed for running out of time either.

Naming nobody was tried first. On three workers both requests were then retried at the same moment, on the same worker, with no pause: a worker restarted every 7 s, and neither had ended after 60 s.
Blaming whichever blocked first was rejected: a holder may work under its lock while others queue, and only then deadlock.

**Cost.** On three workers the sound call commits after 29 s, and the faulty one fails after 148 s. On six it takes 2 s and 17 s. A request that deadlocks on a lock which others take within about 200 ms is never failed while that load lasts. It is held back for growing pauses, and each try restarts a worker.

**What is left.** The kernel cannot see a wait that spins or polls, nor who holds a lock across an `await`. Such a waiter can still be named.

**Tests.** `a_request_that_may_wait_for_anothers_lock_is_not_blamed` in `crates/sdk/src/worker/watchdog.rs`, and its converse beside it.
Two expected failures there show the waiter that spins, and the deadlock on a busy lock.

## The rule that ended it

Each excuse above was a guess about who holds a lock, and each left a kind of wait that it could not see. Now no hang fails a request. A crew's worth of reports withholds it, with growing pauses, and replicas
refuse to log a failure that rests on one. A handler that passes 60 s after using `cx.thread` counts as hung for the same reason, which replaces the watch on crowded threads. The watchdog no longer asks the kernel about locks.

Letting the lost probes withhold it, as for a silent death, would have needed no new code. It was rejected, as it costs two more workers for each hang.

The cost is that a request which really hangs never gets a final answer, and restarts a worker at each try: after 5, 20, 80 and 320 s, and then every 10 minutes. Its caller or an operator ends it.

The tests of the excuses went with them. `a_sound_request_that_a_whole_crew_names_for_a_hang_is_withheld_and_then_commits` takes the worst that they allowed, in which every worker names the waiter.
