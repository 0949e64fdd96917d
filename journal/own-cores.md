# Own cores, paced batches and a recorded profile

**The problem.** After [the last changes](threads-and-links.md), three keepers at 120,000 a second had over twice the floor's latency while
using 5 of their 8 cores. Binding lanes to cores, spinning and longer gaps had each been tried, and had shown nothing.

## The method was the first fault

Those trials were single runs of 5 s, on hosts whose floor moves by a third from one minute to the next. So the settings became variables that every
process reads again each second, by the wall clock ([`own-cores.patch`](own-cores.patch), on `22d1f55`). One run of a minute then gives each of
eight settings about eight seconds, spread over the same noise. Each figure below is the median over those seconds. Differences of a tenth repeat, and smaller ones do not.

## What a keeper's cores were doing

`perf sched record` on a keeper showed three lanes and a store's saver taking turns on one core, while two cores stood idle. The kernel of these
virtual machines prefers to wake a thread on a core that is running. A leading lane was preempted in more than half of its turns on a core, and its passes took up to 4 ms.

A transfer also waited for a lane's next pass six times: for its call, its report, its verdicts, and the same again for its credit. Only the waits that form
a batch buy anything. So `Lane::forward` acts on verdicts and proofs at once, and only new entries and dispatches wait for the pass.

Three keepers, 120,000 a second. The floor had a p50 of 26 and a p99 of 57 just after.

| A leading lane | p50 | p99 | Its work, in cores for three lanes |
| --- | --- | --- | --- |
| Sleeps between passes, anywhere | 46.4 | 92 | 2.23 |
| Is bound to a core | 43.0 | 97 | 2.01 |
| Polls | 44.8 | 87 | 1.96 |
| Forwards between passes | 46.4 | 101 | 2.24 |
| Is bound and polls | 42.1 | 84 | 1.84 |
| Polls and forwards | 45.2 | 90 | 1.94 |
| Is bound and forwards | 42.2 | 81 | 2.02 |
| **All three** | **37.6** | **76** | 1.77 |

No part gains much alone, which is why each had been dropped. Two later runs gave 38.2 against 31.9, and 43.4 against 32.1.

| Variation on that | Result |
| --- | --- |
| `sched_yield` in place of a bare spin | The log's stage took 7.4 to 8.0 ms for 8.7 to 9.5. Kept. With it, other threads need not be barred from the core. |
| Followers' lanes bound and polling too | p50 64 for 46. Only two cores were left, and both serve interrupts. |
| A batch each 0.5 ms, each 1.5 ms, or each 2 ms | 45 for 40; the same; p99 117 for 84. It is 1 ms. |
| Separate periods for entries and for dispatches | The same. There is one. |
| Links written each 1.5 ms, and each 0.8 ms between keepers, where it was 1 and 0.4 | 29.1 for 32.1, and 39.3 for 40.1, with a quarter fewer packets. Kept. At 3 ms it was worse again. |
| Reno in place of BBR | The same, in three runs. |

## A shared host

With 3 keepers and 12 workers on 32 virtual cores, polling made it worse: a p50 of 22 for 15 at 120,000 a second. So a lane takes a core only while its keeper
does most of the machine's work.

There the fixed cost of a batch is what matters. At 170,000 a second:

| A lane's pass comes after | p50, p99 | Dispatches a second, for each keeper |
| --- | --- | --- |
| Twice its work, up to 1.5 ms | 68, 609 | 4,600 |
| Twice its work, from 1 to 2 ms | 46, 113 | 4,800 |
| Twice its work, from 1.5 to 2.5 ms | 42, 109 | 4,300 |
| **Three times its work, up to 2.5 ms** | **37, 79** | 4,200 |

At 120,000 that choice costs 2 ms at the median, and nothing at p99.

Giving every process cores of its own with `taskset` still raises the peak there, from about 175,000 to 240,000 in one pair of runs. We have no way to do that from
inside that is safe among strangers' processes.

## Background writes

With pieces of 256 KiB, the thread that saves stores was syncing or resting all the time (415 to 450 ms of syncs a second, and it rests as long). It fell behind, the log's blank
files came too late, and the log's own syncs then had to commit the journal. On one fresh disk they took 4 to 6 ms for half a minute, and p50 was 66.

| Pieces | Background syncs, in ms a second |
| --- | --- |
| 256 KiB | 416 |
| **1 MiB** | **154** |
| 1 MiB, with `sync_file_range` | 55 |

On a quiet disk all three had the same latency, so the one that needs no `unsafe` stays.

## False alarms

A keeper gave up 20 to 70 chains of a hot entity's runs each second, because one copy lagged by more than 1.5 times the median worker's worst lag. At four times that
it gave up none, with the same latency. A fixed factor also slowed the answer to a paused worker in a calm pool, which a test caught. So the factor applies to the
measured lag, and not to the least patience of 3 ms.

## A recorded profile

The profile of a keeper is flat: `memmove` has 6%, and nothing else of ours over 3%. That is where profile-guided optimisation helps.

| | Without | With |
| --- | --- | --- |
| One host, workers' µs for an invocation at 150,000 a second, two rounds | 67, 68 | 51, 52 |
| The same for keepers | 71, 69 | 70, 69 |
| Separate machines, cores of work on three leading lanes | 1.30 to 1.52 | 1.08 |

On one host a keeper's lanes rest in proportion to their work, so a cheaper pass makes smaller batches, and the time stays.

The profile is [in the repository](../pgo/README.md), as Go's `default.pgo` is, because an ordinary `cargo build --release` should be the fast build. It costs 2 MB, and goes stale without a sound.

## Not built

One batch of sends for each pair of keepers, lanes that own their connections, a log that acknowledges from its own thread or through `io_uring`, compression off the leader's
thread, and the end of inquiries.
