# Threads and links

**The problem.** In release 0.2, a message was read on one thread, decoded there, and queued as a struct for another. Three keepers refused
calls at 120,000 a second, and one host committed half of what release 0.1 did. **About half of that gap is closed.**
[Performance](../../docs/performance.md) has the results. The trials below are single runs of 5 s on noisy hosts, so only large differences count.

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

## Not built

A split that forks the checkpoint, one batch of sends for each pair of keepers, and a cheaper lookup.
