# The whole cluster on one host

**The problem.** The goal was twice the rate of `0da52c1` within 20 ms, on one 32-core host. After the new core had landed,
`halvard` committed 61,000 a second at most, against 157,000. **It is now twice as fast as that, and still slower than `0da52c1`.**

All figures are from a 32-core virtual machine that ran nothing else, with 12 workers. CPU is in µs for each invocation. Its host had other
tenants, so small differences mean little. The trials are single runs of 2 or 3 s on 300,000 accounts.

## A pool that fed on its own delays

We sampled `/proc/*/task/*/schedstat` by thread name. The workers had 445 busy handler threads, which switched 204,000 times a second and
spent 43% of their time in the kernel. The pool woke a thread for each core once a run had taken 100 µs, or the queue had waited 1 ms, both by the wall
clock. A thread that waits for a core meets both conditions, and each thread that it wakes makes the next wait longer.

| Without LTO | Most committed | Workers' CPU | Handler threads, and switches a second |
| --- | --- | --- | --- |
| Before | 61,000 | 209 | 445, 204,000 |
| No packing onto few workers, our first suspect | 79,000 | 172 | 428, 223,000 |
| Four lanes in each keeper | 66,000 | 193 | 448, 206,000 |
| `--threads 1` | 100,000 | 102 | 43, 17,000 |
| Cost in processor time, and a thread for each 2 ms of queued work | 97,000 | 111 | 212, 38,000 |

That first cure kept too many threads. We think that one cold run could still pass for costly, and a thread that had joined stayed until the queue was empty.
So a sample now covers 0.9 ms of processor time, cheap work needs 10 ms for each thread, and a thread too many goes back to sleep (`7de074d`).
With LTO and the nap below, that left 63 threads and 15,000 switches.

## Smaller things

| Option | Result | Kept |
| --- | --- | --- |
| **A busy worker naps between turns of 0.5 ms** (`a2cf498`) | In a trial that always napped, workers' CPU fell from 233 to 178 at 30,000 a second, and p99 from 80 to 40 ms at 80,000. The peak hardly moved. A later comparison was lost in noise. | yes |
| Naps of 1 ms | About 10% less CPU at 70,000, and 1 ms more at p50 at 40,000 | no |
| The keepers' readers nap too | No gain | no |
| A depot that returns freed blocks to the thread that allocates them (`a55a173`, removed in `108af2a`) | The allocator fell from 13 to 9% of a worker's socket thread. 137,000 against 135,000 a second. | no |
| Huge pages for workers, a twentieth of the memory for recent runs, or one pool for preludes and runs | Each within the noise | no |
| `SCHED_BATCH`, slices of 0.3 ms, or workers at niceness 5 | No clear gain | no |
| 3 to 6 lanes, and 1 or 2 readers | Keepers take up to 30% less CPU at 30,000 to 40,000. The peak is the same. | no |
| Lane turns of 1 ms for 0.25 ms, with no gap between writes | p99 was lower at every rate in two sets of runs: 49 against 95 ms at 100,000. Turns are now 0.5 ms, which was set on separate machines. | no |
| **Twice the threads in the generator** (`7d4d934`) | Over HTTP at 19,000, it sent 2 to 4 ms late at p99, and before 17 to 18. At 57,000 it is still over 100 ms late. | yes |

## Where it stands

Release builds of `0da52c1` and `7d4d934` took turns, with seeds 71 to 73. Every audit passed.

    twinrun bench --workers 12 --accounts 1000000 --seconds 2 --seed S --json --rate 25000,40000,55000,70000,90000,120000,150000,200000
    ... --http --rate 10000,20000,30000,45000,60000,90000
    ... --mix hot --rate 100000,125000,150000,180000,220000

Rates are in thousands a second, for rounds 1, 2 and 3. The virtual cores waited 338, 83 and 33 s for the host's in the old build's rounds, and 671, 82 and 2 s in the new one's.

| | `0da52c1` | The same with `--no-pinning` | `7d4d934` |
| --- | --- | --- | --- |
| Highest rate within 20 ms: Rust client | 70, 90, 120 | none, 70, 90 | none, none, 55 |
| HTTP | 45, 60, 60 | | none, 20, 30 |
| `hot` | 100, 125, 125 | | 100, 100, 150 |
| Most committed: Rust client | 197, 199, 200 | 114, 197, 198 | 70, 120, 134 |
| Keepers' CPU with 200,000 offered | 78, 75, 76 | 86, 66, 68 | 124, 102, 92 |
| Workers' | 42, 42, 42 | 54, 42, 43 | 97, 75, 71 |

**We blamed the loss of pinning, and that was wrong.** This kernel boots with `sched_vcpu_pack=15`, and six cores stayed idle in every saturated trial while
threads waited. But the old build does nearly as well unpinned. The new one spends more on each invocation.

## A profile in overload

We expected to find a few costly functions, and found none. Release builds of `0da52c1` and `d115640` ran once each, and their virtual cores waited 5 and 1 s for the host's.

    perf record -F 499 twinrun bench --workers 12 --accounts 1000000 --seconds 3 --json --rate 200000

The times are each kind of thread's samples under load, divided by the committed rate. They include the cost of refusing calls, which only the new build did much of.

| | `0da52c1` | `d115640` |
| --- | --- | --- |
| Committed a second | 198,000 | 116,000 |
| Cores in use, of 32 | 29 | 23 |
| The busiest leader's share of a core | 98% | 60% |
| Keepers: lanes and leaders | 66 | 64 |
| Keepers: link readers and writers | no such threads | 23 |
| Keepers: saving the store | 1 | 6 |
| Workers: handler threads | 43, with their sockets | 38 |
| Workers: socket threads | no such threads | 30 |
| The generator | 10 | 19 |
| Handler threads that ran | 12 | 136 |
| Workers' peak memory, in MB | 327 | 1,355 |

**The extra time is in the threads that carry messages.** The kernel takes 40% of a worker's socket thread, 48% of a link reader and 74% of a link writer.
In the lanes and the handler threads, `memmove` takes 11 to 12%, much as in the old build, and nothing else reaches 5%. The pool's loop is under 3% of the
handler threads, and their clock reads are under 1%.

**The new build refuses calls while it has cores to spare.** A leader lowers its limit on open calls while more than an eighth of them take over 50 ms. We think
that the waits for a core at each hand-over between threads set the peak in this way. We did not measure that.

We then tried these settings, twice each, at 90,000 a second on 300,000 accounts for 2 s. **The trial decided nothing, and no setting was changed.**
The virtual cores waited 3 to 10 s for the host's in each second, and the unchanged build's p50 ranged from 15 to 114 ms. Every audit passed.

| Setting | Committed, in thousands a second | Keepers' CPU | Workers' |
| --- | --- | --- | --- |
| Unchanged, four runs | 81, 83, 89, 89 | 106, 91, 106, 135 | 87, 84, 90, 95 |
| Steps and preludes booked at twice their cost | 77, 90 | 100, 127 | 91, 91 |
| No packing | 67, 87 | 99, 128 | 93, 101 |
| A run is slow after 20 ms, for 2 | 59, 88 | 110, 124 | 97, 94 |
| The same, and no more threads for queued cheap work | 78, 88 | 93, 109 | 85, 91 |
| Naps of 1.5 ms, and no bell after each batch | 86, 88 | 92, 107 | 81, 85 |
| Lane turns of 1 to 3 ms, and 1 ms between writes | 90, 84 | 93, 98 | 84, 89 |
| One reader, and no hand-over to the writers after a long turn | 84, 89 | 88, 94 | 87, 91 |
| The same with three lanes, doubled bookings and slow runs at 20 ms | 87, 73 | 85, 94 | 92, 95 |
| Doubled bookings, slow runs at 20 ms, naps and turns of 1 ms, and 0.5 ms between writes | 86, 78 | 91, 95 | 81, 85 |

One reader with no hand-over is the first to try again on a quiet host.

## Open

- **A worker's second thread.** The old build read, ran and answered on one thread, for 54 µs at 150,000. Confined handlers cannot use sockets, so each request and
  report now crosses between two cores: the handler threads take 39, and the socket thread 33 more. The next thing to try is to pass whole frames, and to decode and encode them beside the handlers.
- **A keeper's readers and writers** take about 19 of its 90, and each waits for a core longer than it runs. The lanes' own profile is flat.
- **`hot`** is bound by its leader's thread, at 5 to 6 µs an invocation.
- **HTTP** costs the keepers' threads about 75 µs, of which 42% is the kernel's. Nothing was changed there.

## After many keepers

Commit `d4686ace` and release 0.5 took turns on 32 cores, as release builds with their profiles: 12 workers, a million accounts, 4 s a step.
Each cell has the thousands committed in a second, the p50 and the p99 in ms. The first round had 6% and 9% of its time stolen, and does not count.

| Offered | 0.5 | New | 0.5 | New | 0.5 | New |
| --- | --- | --- | --- | --- | --- | --- |
| 150 | 149, 8.2, 17 | 149, 19, 47 | 149, 7.5, 14 | 149, 7.8, 45 | 149, 7.6, 15 | 149, 7.4, 16 |
| 180 | 179, 11, 39 | 177, 27, 96 | 180, 7.9, 16 | 180, 7.4, 13 | 179, 7.8, 15 | 179, 7.3, 13 |
| 210 | 209, 11, 54 | 197, 40, inf | 208, 9.3, 19 | 209, 7.8, 14 | 209, 9.2, 18 | 209, 7.8, 14 |
| 240 | 240, 13, 29 | 239, 9.3, 17 | 238, 19, 44 | 244, 17, 171 | 237, 11, 90 | 234, 29, inf |
| 270 | 207, 112, inf | 269, 10, 22 | 253, 39, inf | 262, 13, inf | 252, 65, inf | 259, 36, inf |
| 300 | 208, 117, inf | 259, 89, inf | 294, 24, inf | 299, 12, 23 | 245, 90, inf | 298, 11, 21 |

In each round the new build stalls at one or two steps, and is then quicker at a higher rate. We guessed that the hot shard splits there, but nothing supports that. These runs did not keep their logs, and [a later one](release-0.7-figures.md#against-release-05-earlier-in-the-day) refused 95,000 calls at 270 with no split.
