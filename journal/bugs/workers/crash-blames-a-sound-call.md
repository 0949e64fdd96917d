# A crash under a lock failed a sound call

A model that reviewed [the fix for wedged workers](crash-wedges-workers.md) overflowed a handler's stack inside `eprintln!` while the workers had slow payouts open.
Another call, which only logged a line, got a final `handler_failed`.

The crashed thread kept the lock of standard error, and the worker drained for as long as its effects were open. The sound handler waited for that lock, and after 5 s the watchdog
named it in place of the crashed request. Three such reports fail a request.

A process now names only the first request that stops a thread. If a crash and a hang are found at the same tick, it names the crash.

The cost is that a second bad request in the same process is blamed only after the restart.

Test: `a_request_that_may_wait_for_a_crashed_ones_lock_is_not_blamed` in `crates/sdk/src/worker/watchdog.rs`.

[A deadlock](deadlock-blames-a-sound-call.md) did the same.
