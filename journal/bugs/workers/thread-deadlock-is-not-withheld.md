# A deadlock on a thread was not withheld

**Found by** an independent tester (a model).

**How it showed.** A send's handler locks a static mutex twice inside `cx.thread`. Sound handlers take the same mutex on their own threads. On three workers, with three callers,
that cost 30 restarts in 212 s, and only 35 sound calls committed.

**Cause.** A handler's thread counts as hung after 5 s, and a closure of `cx.thread` after 60 s. So each worker restarted for a sound call, and never named the send, which started again on the next process.

**An earlier fix.** The send was always in a run, so `twinrun sends bounce --wait 120` gave up with "this send is running". An order that is sure to end a send now takes it out of its run,
as a cancellation does with a call. In a race of such orders against 400 sends with lookups and inline effects, 98 bounced and 302 committed. None did both, and none that had paid bounced.

**Fix.** If the hung thread waits for a lock, the worker names the code that has waited longest for that same lock. Linux gives its address.

**What failed.** The first attempt made no guess: it put the restart off until each older closure had ended or hung too. That named the right request, but the lock stayed held for a minute each time.
Each run below lasted 330 s on a busy host, with three workers, three sound callers, and one caller that repeats the deadlocking call.

| The worker names | Restarts | Sound calls committed | Failed | The call is first withheld after |
| --- | --- | --- | --- | --- |
| The handler that hung (two runs) | 18 and 19 | 2,406 and 2,543 | 29 and 36 | 125 and 137 s |
| The oldest code, once it has hung too | 5 | 585 | 77 | 213 s |
| The code that has been blocked for longest | 5 | 4,113 | 12 | 26 s |
| The first to wait for the same lock (a smaller worker program) | 4 | 5,546 | 9 | 23 s |

The second attempt took any blocked code for the cause. An independent tester (a model) broke it with sound closures that slept for 12 s beside an unrelated hang.
They got 175 refusals in 100 s, and workers restarted 10 times, against none and 4 before. So the lock must be the same.

**What is left.** A closure that holds the lock while it spins or waits for something else is still withheld only after its lost probes. So is one whose lock is `parking_lot`'s, as each of its waiters sleeps on an address of its own.

**Cost.** One small read of `/proc` for each running thread, at a hang.

**Test.** `an_older_closure_is_named_for_a_hang_only_if_both_wait_for_one_lock` in `crates/sdk/src/worker/watchdog.rs`.
