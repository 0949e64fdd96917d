# A handler can act through a thread or a mapping that `main` made

This is open. Release 0.3's manual names it. A model confirmed the first half in the test kit: a handler that sends a payout down a channel to another thread makes it once for each copy.

The boundary is a filter on system calls, and a store to memory makes none. These were considered:

| Option | Why not |
| --- | --- |
| Memory protection keys, which can deny one thread a mapping | `pkey_alloc` failed on the test machine, so a worker cannot count on them. They would not cover a channel, which is on the heap. |
| Refusing to start beside other threads or a writable shared mapping | Loggers and users' own services need both, and may set them up later. The manual tells programs to start such threads in `main`. |
| Refusing the `futex` call that wakes the other thread | Every lock needs it, and the message is in the channel before that call. |
| Running handlers in a forked process, with no other threads and with shared mappings removed | This would work. It puts a process boundary into every lookup and thread of the worker, and a handler that logs through a thread would hang. It was not built. |

`a_handler_cannot_act_through_a_thread_that_main_started` in `crates/specimens/tests/boundary.rs` shows the bug, and is expected to fail.
