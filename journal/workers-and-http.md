# What workers and the HTTP port spend around the handlers

**The problem.** On one host at saturation, workers spent 59 µs on an invocation where `0da52c1` spent 41, and the aim was 22. Over HTTP the
rate was 0.67 of that release's. 200 workers held 12 GB. **The memory is mended. A busy worker's time fell by 4 to 16%, and the aim is missed.**

The host was shared, at a load of 45 to 100 on 32 cores, and has no hardware counters. So two builds ran at the same moment, each with a small cluster, and
we read each thread's processor time and context switches from `/proc/*/task/*/schedstat`. Times are in µs for each invocation, and compare only within a pair.

    twinrun bench --workers 3 --shards 3 --accounts 100000 --rate 12000 --seed 1 [--http]

## A waking costs more than a dozen copies

Across all runs, the handlers' threads took about 25 µs an invocation, and 60 to 90 more for each time that they were woken: 36 µs at 0.13 wakings
an invocation, 52 at 0.31 and 100 at 0.99. No function shows it. The kernel's switch is an eighth, and the rest is the usual code running cold.
So what a worker costs is mostly decided by how large its keepers' batches are. In overload, with 0.08 wakings, a whole worker now takes about 30.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Lookups with `httparse`: the main thread, which also has the next two changes, in three pairs | 19.7, 15.3, 16.2 | 14.3, 11.0, 12.0 |
| Its samples in user code, and in the kernel | 376, 281 | 180, 255 |
| Ticks only after runs, and for 2 ms in place of 20: the main thread's wakings for each invocation, with 40 workers at 4,000 a second | 3.8 | 2.6 |
| A kernel timer in place of ticks: the same, in another pair | 5.1 | 1.0 |
| The main thread's time in that pair, and the handlers' threads' | 122, 341 | 46, 343 |
| A reader for JSON: instructions for one copy | 15,697 | 14,176 |
| Symbols loaded at the first panic: MB resident for each worker, with `RUST_BACKTRACE=1` and without it on `9782f52` | 66 | 28 |
| The `risk` mock with `httparse`, on two threads for four, in two pairs | 14.1, 9.5 | 9.9, 6.6 |
| The HTTP port with `httparse`: its threads, in two pairs, the second in overload | 73, 73 | 67, 50 |
| Their samples in user code, and in the kernel, in that second pair | 1,593, 1,380 | 1,124, 1,201 |

**The JSON reader did not show in time:** the handlers' threads took 64 and 47 with it, against 62 and 47. That build also had the timer's calls and 220 instructions
of a new feature. With handlers of 1 ms, or with one of 20 or 50 ms now and then, seven pairs differed in no consistent way in p50 or p99.
The cluster's total time was within 3% in six of them, and a fifth higher in one with few slow handlers. 200 workers at 10,000 a second now hold 770 MB after 7 s, counting shared pages once.

## HTTP without hyper

Earlier entries kept hyper, because services are other people's servers and the port faces strangers. But a request through it crossed two channels and built two header maps,
and that was half of the user code at both ends. `httparse`, which hyper itself uses, reads heads, and the `http` crate still checks methods, targets and a handler's headers.
What is ours is where a body ends, in one file for both directions. `crates/twinrun/tests/api/wire.rs` was written first, and passed on hyper.

Owning the loop also removed three workarounds: the stream that fenced an effect's writes, the lock that let a request watch for a hang-up, and the search of
each connection for keys with spaces. What is left of a lookup is mostly the kernel's TCP, which only pipelining or HTTP/2 would save.

## The JSON reader

[An earlier entry](cost-of-a-copy.md#json) refused a parser, since `serde_json`'s choices are released behaviour. This one makes none. It reads structs, arrays, small
integers and plain strings, hands any other value to `serde_json` in place, and gives the whole text up at white space or an error. A type can catch an error and go
on, so errors are counted where they are made. Without that count, the comparison with `serde_json` fails. The one difference is that the limit of 128 levels starts up to 8 levels down.

## Symbols

With `RUST_BACKTRACE` set, each worker loaded its symbols at the start, so that a panic would not hold up a handler's thread. That was 38 MB, or 350 with line tables.
Our first cure loaded them in the first panic, and excused that from the watchdog. A test caught it: the run behind the panic was reported first. Another thread now prints that backtrace.
A program with a panic hook of its own still loads them at the start.

## What did not pay

| Idea | Result |
| --- | --- |
| A busy handlers' thread naps for turns of 0.5 ms | 42 and 43 against 47 and 50, and 0.6 ms more at p50. That is 3% of the cluster's time for 6% of its latency. |
| Turns of 1 ms | 39 and 38, and 1.4 ms more at p50 |
| The port's threads may be 1.4 times as busy before another joins | Half the wakings, and no more commits or less time in all, in three pairs in overload |
| Lookups on the handlers' thread | Not built. A user's service needs its own sockets, so this would be a second path for the built-in one. We estimate 3 µs at saturation. |
| Effects on the main thread | Not built. They take 2 to 3 µs, and a lookup that blocks would then hold up a bank's answer. |

## Open

A copy has 14,400 instructions against the aim of 12,000, and no line of ours has over 320 of them. It misses the first-level caches 900 times.
Lookups, the mock and the port were not counted in instructions: `twinrun mocks` crashed under valgrind in `rustix`'s reading of the auxiliary vector, and
rustc 1.95 crashed on the `lookups` example in a release build with 16 codegen units, before these changes too.
