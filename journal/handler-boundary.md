# Keeping handlers from going around the runtime

## The problem

On `0da52c1`, a handler that appended to a file did so once for each copy. A payout made through the handler's own socket would be
paid three times, and the copies would agree that all was well. The manual and a clippy list forbade it, and nothing enforced it.

The difficulty was that one thread read a keeper's socket, ran the handlers and made their lookups. A seccomp filter applies to a
thread and can never be lifted.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| One thread, with a filter that allows the runtime's own socket calls | A handler could use any socket or file that was opened beforehand, and a lookup needs `socket` and `connect` anyway. |
| One thread, trap everything, and repeat the call from the signal handler when no handler is running | A signal for every socket call, and `clone` cannot be repeated from a signal handler. |
| Syscall User Dispatch, which a byte in memory turns on and off | It would cost no hand-off. But it is not portable across architectures, and every allowed call would have to be emulated in the signal handler. Try it if the hand-off proves costly. |
| An error return, with no signal | The handler could ignore the error and commit, believing that it had paid. |
| The engine on a confined thread of its own, with a trap that notes the call | Costs two thread wake-ups for each batch. Landed in `74e96fb`. |

## What the filter had to allow for

- glibc blocks every signal before `clone`. A trapped call with SIGSYS blocked kills the process, so `rt_sigprocmask` is refused
  too, silently.
- SIGTERM may be delivered on any thread, and tokio's handler for it writes to a socket. Confined threads block it first.
- glibc's allocator opens `/proc/sys/vm/overcommit_memory` when it first trims a heap. That would fail one innocent copy, so
  such paths are refused without blame.
- A panic's backtrace opens the executable. The symbols are loaded before the filter is installed.
- tokio wakes a runtime by writing to an eventfd, and does not say which. Allowing every 8-byte write would let `"payment\n"`
  reach a file, so the process's eventfds are listed when the filter is built.
- The failure is raised at the next point where all of the handler's tasks are blocked. Raised later, the lead and a follower
  could have taken different numbers of events, and the failure would be reported as a divergence.

The test kit runs its whole crew on one confined thread, and calls back to the test's thread only for fake services. That keeps it
to one round trip for each attempt and each lookup.
