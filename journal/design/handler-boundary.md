# Keeping handlers from going around the runtime

## The problem

On `0da52c1`, a handler that appended to a file did so once for each copy. A payout made through the handler's own socket would be
paid three times, and the copies would agree that all was well. The manual and a clippy list forbade it, and nothing enforced it.

The difficulty was that one thread read a keeper's socket, ran the handlers and made their lookups. A seccomp filter applies to a
thread and can never be lifted.

## Options

| Option | Why not |
| --- | --- |
| One thread, with a filter that allows the runtime's own socket calls | A handler could use any socket or file that was opened beforehand, and a lookup needs `socket` and `connect` anyway. |
| One thread, trap everything, and repeat the call from the signal handler when no handler is running | A signal for every socket call, and `clone` cannot be repeated from a signal handler. |
| Syscall User Dispatch, which a byte in memory turns on and off | It would cost no hand-off. But it is not portable across architectures, and every allowed call would have to be emulated in the signal handler. Try it if the hand-off proves costly. |
| An error return, with no signal | The handler could ignore the error and commit, believing that it had paid. |
| The engine on a confined thread of its own, with a trap that notes the call | Costs two thread wake-ups for each batch. It was built in `74e96fb`, and replaced. |
| **One confined thread that may call `send` and `recv` only with flags that no library passes** | Chosen, in `cde55e8`. It costs no hand-off. Code that copies the flags on purpose can use a socket that is already open, but the filter is there to stop mistakes. |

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

## Libraries that set themselves up on first use

The first filter refused every `open`. On `9782f52`, logging the local time, `Backtrace::force_capture()` and OpenSSL's SHA-256 ended
in a final 500. A library that remembers its failure made that depend on the worker's age: only a new worker was refused, the
replays agreed against it, and it got a strike at each restart. The list of tuning files and the preloaded symbols above were two
cases of this fault, each mended alone.

| Option | Why not, or why |
| --- | --- |
| Warm up the known libraries before confining | The runtime does not link them, and `chrono` looks at `/etc/localtime` again on each thread. |
| Refuse reads without failing the handler | A `LazyLock` that loads a fee table would keep its fallback, and every copy would agree on the wrong fees. |
| Allow reads under `/etc`, `/usr`, `/proc` and `/sys` | `TZDIR`, `OPENSSL_CONF` and debug information can be anywhere, and so can a user's lazily loaded file. |
| Restart a worker after each refusal, so that all workers are new | One bad handler would keep the whole pool restarting. |
| **Allow every reading of a file** | Chosen. The boundary exists to stop changes that each copy would repeat. A read that differs is caught by comparing, as a read of the clock is. |

A filter sees only a descriptor's number, and `read` on a pipe or a socket takes a message away. So `read` is still trapped. The
signal handler looks at the descriptor, and repeats the call with a marker in its unused sixth argument, which the filter lets
through. That costs a signal for each `read`, and nothing for a handler that reads no file.

Each of these then committed as the first call in a new process, with and without `TZ`: `chrono` 0.4.46, `jiff` 0.2.46, `gmtime_r`,
`localtime_r`, Rust's and glibc's backtraces, OpenSSL 3's SHA-256, RSA keys and legacy provider, `getpwuid`, `setlocale` and `iconv_open`.
`getpwuid` first tries the socket of `nscd`, so that one `connect` is refused without failing the handler.

A library that opens a socket on first use is still refused, and only new workers try. Keepers recognise that failure by the start of
its message, and blame nobody. A new `Ending` would have been cleaner, and would have changed the log for every reader of it.
Without the rule, `a_forbidden_call_that_only_a_new_worker_makes_is_no_strike` gets a strike at the first restart.

A store to a file that `main` mapped makes no system call, so no filter can see it. Refusing to start with such a mapping would
break programs whose other threads use one, and protecting the pages applies to the whole process. The manual now names the gap.
