# What workers cost on a beat

**The problem.** On `halvard`, workers, mocks and the generator cost about 56, 10 and 9 µs an invocation. For 240,000 a second on 32 cores, the aim was 25, 4 and 4.
**Lookups now cost a little over half as much, and overload no longer breeds threads. The handler threads gained under a tenth, and the aim is missed.**
On 32 quiet cores at 180,000 a second, `d3228c47` cost 44, 5 and 8 with no recorded profile. Handler threads had 36 of the 44, far more than under the stand-in below, and we did not profile them there.

The host was shared, at a load of 80 to 160 on 32 cores, and has no hardware counters. So builds ran side by side, and times compare only within a row.
No latency here says what a quiet host gives. Builds had thin LTO, 16 codegen units and no recorded profile. Times are µs for each invocation, from each thread's `schedstat`.

Real keepers' batches change with the host's load, so most runs used a *stand-in keeper*. It sends a real worker process, over TLS, its share of 240,000 a second:
a message each 0.5 ms, three of four with 72 copies and the fourth with 12 preludes. It sends no payouts.

## The roofline

| Part | For each invocation | Each | In all |
| --- | --- | --- | --- |
| A copy, with warm caches | 5.4 | 1.5 to 2.2 | 8 to 12 |
| A prelude's handler, likewise | 0.3 | 2.2 to 4.6 | 1 |
| A lookup in the worker, in batches of 60 | 0.3 | 11 | 3 |
| The same in `risk` | 0.3 | 8 | 2.5 |
| An effect in the worker, when many share a waking | 0.02 | 50 | 1 |
| The same in `bank` | 0.02 | 28 | 0.5 |

So this code could at best bring workers to 13 to 17 µs, and mocks to 3. Handler threads take 19 to 22 under the stand-in, where the table has 9 to 13.
With the same batches three times as far apart they take 24 to 34, and under real keepers at 15,000 a second 48. Only a fifth to a quarter is the kernel's. The rest is the usual code running slower,
which we put down to caches that other programs have emptied. **Large batches and a core of its own should matter more to a worker than anything in its code.**

## What each change gained

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Lookups over HTTP/2 | The worker's main thread | 9.1, 6.7, 9.4 | 5.3, 4.9, 4.2 |
| | `risk` | 8.0, 5.7, 7.7 | 4.5, 4.5, 3.6 |
| `risk` waits on a timer, and does not nap | `risk`, over HTTP/1.1 | 7.5, 6.4, 7.4 | 8.0, 5.7, 7.7 |
| | A prelude's p50, in ms | 4.9, 3.2, 4.2 | 3.9, 2.9, 3.4 |
| Looks every 8 ms, and a thread's clock every 4 | The main thread, with a message each 1.5 ms | 10.0, 10.2, 8.6 | 8.9, 8.0, 8.4 |
| | Its wakings for each invocation, with 12 workers at 2,000 a second. HTTP/2 is in this too | 3.1, 3.1, 3.1 | 1.3, 1.3, 1.4 |
| Slowness by processor time, and cost by the step | Handler threads of 12 overloaded workers. The least is 24 | 46, 127, 135 | 24, 25, 24 |
| One check of UTF-8, no second encoding of a value without lists, and three smaller cuts | Instructions for a copy | 17,000 | 16,100 |
| | ns for a warm copy | 2,161, 2,294, 2,242 | 1,828, 2,111, 2,082 |
| Symbols at the first panic | MB resident, with `RUST_BACKTRACE=1` | 64 | 25 |
| One generator thread for three, in overload at 15,000 a second | The generator | 20, 20, 28 | 10, 11, 15 |
| All but the last, under the stand-in on one core | Handler threads | 27.4, 25.1, 29.9 | 25.5, 22.9, 27.7 |
| | The main thread | 9.9, 9.2, 11.7 | 6.9, 5.9, 7.7 |
| | `risk` | 9.0, 9.5, 10.5 | 5.9, 6.0, 6.6 |

We expected fewer generator threads to spare the keepers too. In those three pairs they did not. With handlers of 1 ms, p50 was 58, 76, 99 and 277 ms before, and 63, 79, 95 and 231 after.

## HTTP/2

[An earlier trial](http.md) found that HTTP/2 spends on streams what it saves on system calls. This one uses `h2` directly at both ends, so a request crosses no channel, and `risk` has one task for
all that came in one read. The kernel's share of the main thread fell from 43% to 10% in batches of 60. What is left is spread over `h2`, with no function over 4%.

HTTP/1.1 stays as the path that always works. It carries the first lookup, whatever is past the server's limit, and whatever the server says that it did not process.
So no lookup waits for a handshake or a stream, and a service needs no setting. We thought of an `h2c://` URL, but effects need HTTP/1.1 at the same URL: they are fenced by
refusing their socket's writes, which a shared connection cannot do.

Our first version took at most 256 lookups at a time, to bound what a dead connection loses. A worker that fell behind then sent its backlog over HTTP/1.1, and the kernel's share
was 32%. That limit now holds only once the connection has been silent for 100 ms.

## Threads

Overloaded workers started dozens of threads, for three reasons. We found them one at a time.

1. A run was slow after 12 ms by the wall clock, which a thread that waits for a core soon reaches. The kernel is now asked whether it computes or blocks.
2. A backlog of 10 ms called for another thread, however cheap its runs. Steps under 10 µs now stay on one. What that costs a few workers with many idle cores was not measured.
3. A hot account's run of many credits passed for one costly handler, which wakes a thread for every core. With only the first two mended, one run of three still had 92 threads.

Two cures went too far. Asking the kernel about *every* slow run takes two looks. With one handler in 500 at 30 ms, p99 rose from 93, 99 and 86 ms to 157, 109 and 157.
So for 5 s after a proven slow run the wall clock decides again, and p99 was then 217, 150, 124 and 160 against 195, 141, 118 and 173.
And a mean over all steps let cheap credits hide handlers of 1 ms: p50 was 101, 121, 82 and 84 against 62, 106, 87 and 63. Each run now counts once, with the cost of one step.

A kernel timer that is set before each batch would spare the looks altogether. It costs 9 µs a batch, and a busy worker has 16 batches between two looks.

## What did not pay

| Idea | Result |
| --- | --- |
| The thread of effects naps for a twentieth of the bank's time | A third fewer wakings and the same time: 30, 32 and 32 against 31, 32 and 31, with half the mix payouts |
| Keep 128 KiB of finished runs in place of 8 MiB, so that they stay in the cache | 22.9, 26.0, 25.6 and 23.5 against 24.5, 25.3, 26.7 and 23.1 |
| Copy short pieces inline in place of `memcpy`, and keep one waker for each invocation | 1 to 3% slower in each of six pairs. No line of ours has over 2.5% of a copy's instructions. |
| Profile the check of containment | It never runs while a build reads what it wrote. The other checks of stored data are a sixth of a copy's instructions. |
| Let a prelude's worker go on as one of the copies | Not built. It would save 1 µs, and tie each crew to the workers of its preludes, which splits dispatches. |
| Perform lookups on the handler thread | Not built. It saves two wakings for each batch, and needs a second path through the boundary. |
| Gather for less time in the generator | Not tried. Its writes and naps are already a fifth of its time. |

## Open

Comparing two empty strings takes 4% of a handler thread. `Account::notes` is empty, so its pointer dangles, and the time is in glibc's AVX-512 `memcmp`, which makes a masked load from it.
With those routines turned off by `GLIBC_TUNABLES`, a warm copy took 2,036, 1,361 and 1,822 ns against 2,217, 1,508 and 1,916. A cure in the SDK would have to replace `bcmp` in its users' programs, so we left it.

The Rust client's logic was profiled and not changed. Its largest items, each under 4%, are first touches of an open call when its reply comes.
