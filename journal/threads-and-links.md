# Threads and links

**The problem.** In release 0.2, a message was read on one thread, decoded there, and queued as a struct for another. Three keepers refused
calls at 120,000 a second, and one host committed half of what release 0.1 did. **About half of that gap is closed.**
The results are at the end, and [the next step](own-cores.md) overturned some of what was dropped here. The trials below are single runs of 5 s on noisy hosts, so only large differences count.

## What was kept

| Change | What it gained |
| --- | --- |
| The thread that needs a message reads, decodes and answers it. A worker does so on its confined thread (`cde55e8`). | Nothing by itself: three keepers still had a p50 of 72 to 91 ms, against the floor's 29. Its first meter counted the socket's work as the handler's, so every thread of a worker woke. |
| A busy keeper keeps its work on one crew, preludes go beside it, and a chained run is not abandoned for being a little late (`cf1b607`). Busy links and leading lanes wait longer (`1fa65eb`). | Workers' links carry 6,000 to 8,000 packets a second where they carried 10,000 to 12,000. The floor has 6,000. At 100,000 a second, p50 was 32 to 45 ms against the floor's 22. |
| Fewer instructions in the [leader](leader-speed.md), the [replicas](replica-cost.md), the [copies](cost-of-a-copy.md) and the [messages](messages.md). Links between keepers are written sooner (`66d1b75`). | At 120,000 a second, p50 was 42 to 60 ms with no refusal, against the floor's 22. The final rounds, on noisier hosts, did not repeat that. |
| A costly run wakes one thread. The first version of this pool woke one for each core. | In three rounds with handlers of 1 ms at 2,400 a second, workers spent 4.4 ms on an invocation for 6.8. Release 0.2 spends 4.0. |

`testing/cost/count` gives these instructions for each commit, at 30 commits to an entry:

| | Leader | Follower | One copy | Client |
| --- | --- | --- | --- | --- |
| Before | 49,200 | 16,760 | 22,300 | 5,230 |
| `a079c0f` | 30,850 | 9,270 | 15,700 | 3,550 |

## What was dropped

| Trial | Result |
| --- | --- |
| A keeper binds its busy lanes to cores (`c964f6e`) | p50 and p99 were 65 and 151 ms with it, and 59 and 125 without. It was also worse on one host. |
| The log is written with `O_DIRECT` (`f11d713`) | A sync took 0.6 to 0.8 ms, and the writer 15 to 18% of a core, either way. |
| Spinning, `SCHED_IDLE` for lanes, 3 to 5 lanes, CUBIC, longer gaps | No clear gain. |

## Where the time still goes

- **Waiting at each stage.** In the five final rounds on three keepers, a call spent 10 to 12 ms with its crew and 10 to 12 in the log. Its send spent
  14 to 20 and 11 to 12 more. A round trip is about 3 ms, and the keepers used 4.4 to 5.2 of their 8 cores.
- **Waiting for a core.** On one host, threads wait about as long as they run, while 8 of the 32 cores are idle. Giving each process cores of its own with
  `taskset` raised the peak from 132,000–159,000 to 186,000–198,000. On separate machines, it cut a lane's pass from 2 or 3 ms to about 1.
  Doing the same from inside the keeper did not help, and we do not know why.
- **Our load slows the floor too.** Run beside Twinrun at a low rate, the floor's p50 rose from 17–22 ms to 26–31.
- **False alarms.** With no fault, a keeper still abandons 700 to 1,700 attempts in a run of 5 s.
- **A split under load.** In the run on 40 million accounts, the split had not reached its handover after four minutes. An earlier run on disks of 8 GB
  had 0.9% of one generator's calls refused in 184 s, and then filled them.

## The results of this step

The *floor* is a program that sends the same messages, makes the same syncs and computes the same hashes, with no other logic. It took turns
with commit `d3751d1`, on a million accounts. The ratios above are the medians of the six-keeper rounds whose floor had a p99 within 65 ms.

| Keepers | Refused | p50, p99 | The floor's | Cores that other tenants took from each keeper |
| --- | --- | --- | --- | --- |
| 6 | None | 38, 116 | 22, 42 | 0.4, 0.3, 0.3, 0.1, 0.4, 0.9 |
| | None | 43, 99 | 23, 76 | 0.7, 0.5, 1.3, 0.2, 0.2, 0.9 |
| | None | 38, 112 | 22, 62 | 0.4, 0.3, 1.9, 0.0, 0.1, 0.2 |
| | None | 36, 76 | 18, 42 | 0.3, 0.2, 0.6, 0.0, 0.3, 0.1 |
| | None | 31, 70 | 17, 36 | 0.4, 0.0, 0.0, 0.1, 0.0, 0.1 |
| 3 | 16% | 74, infinite | 34, 460 | 0.6, 0.2, 1.1 |
| | None | 64, 238 | 32, 633 | 0.2, 0.2, 0.9 |
| | 1% | 71, 220 | 29, 124 | 0.7, 0.1, 0.6 |
| | 7% | 81, infinite | 31, 124 | 0.3, 0.2, 0.6 |
| | 5% | 81, infinite | 30, 76 | 0.5, 0.3, 0.5 |

So 120,000 a second is at or over the limit of three such keepers. 

### Forty million accounts

Six keepers were offered 120,000 a second for 5 minutes, at commit `17ba857`. They **refused 0.15% with a 429**. The p50 was 44, the p99 181, and the
longest wait 1,372. The floor had 22 and 73 just before, and 25 and 128 after. A shard began to [split](../docs/splits.md) by itself after a minute, and had not reached its
handover by the end. That commit still sent every row through the log. Each keeper held about 3 GB of memory, and 9 to 13 GB on its disk.

### One host

A virtual machine with 32 cores ran 3 keepers, 12 workers, the mocks and the generator. Each release took turns with commit `3bf74da` or
`17ba857` for three rounds, and each figure is the median. Rates are in thousands a second.

    twinrun bench --workers 12 --accounts 1000000 --seconds 2 --rate RATES [--http | --mix hot]

| Measure | Twinrun | Release 0.2 | Release 0.1 |
| --- | --- | --- | --- |
| The highest rate with a p99 within 20, in steps of 30 from 60: Rust client | 90 | Under 60 | 150 |
| The same over HTTP, in steps of 20 | 40 | | 60 |
| The same for the `hot` mix, in steps of 50 | 150 | | 150 |
| Most committed | 160 to 170 | 113 | 212 |
| Keepers' processor time for an invocation there, µs | 66 | 107 | 74 |
| Workers' | 59 | 83 | 41 |
| With `--handler-us 1000`, at 2,400 a second: p99 | 15 | 15 | |
| The same at 5,000 | 31 | 38 | |

The last two rows are from a later commit, on 100,000 accounts.
