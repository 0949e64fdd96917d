# One request hung every worker for good

A model that tested release 0.3 overflowed a handler's stack inside `eprintln!`, and again inside the system's `malloc`. All six workers stayed alive and served nothing.

A crashed thread sleeps for ever, with the locks that it holds. The main thread needed those to log and to allocate on its way to the restart.

The logs are now written without the lock of standard error, so the first case drains in good order. For any other lock, a thread stands by with the arguments of `execve` prepared.
Once a handler has crashed or hung, it restarts the process if the watchdog stands still for 3 s, and hands on the request's name. Executing from the signal handler was rejected, because
that thread is confined and its filter would outlive the call. `alarm(2)` was rejected because it loses the name, and needs a supervisor.

It costs one idle thread. A restart by that thread finishes no effects, so those that were open become unknown.
`known_issue_a_worker_that_is_stuck_behind_a_crashed_handler_finishes_its_effects` shows that, and is expected to fail. [A halt for memory](memory-halt-in-the-allocator.md) can end in the same way.

Tests: `a_handler_that_crashes_while_it_prints_costs_only_a_restart` and `a_worker_that_is_stuck_behind_a_crashed_handler_restarts` in `crates/twinrun/tests/worker/main.rs`.
