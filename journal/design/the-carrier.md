# A carrier for the links, and what makes the tail

**The problem.** One host held a p99 of 20 ms only while its leading lanes had much time to spare, and some runs missed it at a low rate while they held it at a higher one.
We suspected the log, and planned direct I/O and one beat for all shards. Neither was kept.

All figures are from 32 virtual cores with 12 workers and a million accounts, in builds with 8 codegen units and no recorded profile, which also wrote a trace. Every audit passed.
An invocation took about 105 µs there. Rates are in thousands a second, and a pair is p50/p99 in ms. Runs in which other tenants took over 3% are marked with a star, or left out.
Three patches keep the trace and every trial: [the first](carrier-trials-1.patch) applies to `66a8e6f3`, [the second](carrier-trials-2.patch) to `ad375a1b` and [the third](carrier-trials-3.patch) to `b2d4fe4f`.

Equal runs differed by more than most changes gain. So the later trials **took turns within one run**, every 0.5 to 1.2 s, and the first 30% of each turn was left out. Rows that say "in turns" are of that kind.

## What makes the tail

| Cause | How it showed | Cure |
| --- | --- | --- |
| Leading lanes are nearly full | With the keepers' files in memory, 210 still had 17/33. Sockets, TLS, copies and wakings were a quarter of such a lane's profile. | The carrier |
| Workers were short of cores as a load began | Funding is light work for them, so `crates/local` had paired them on 6 or 7 cores. They could not show more work than that, and needed up to a second to get 12. A run's first rate then had a p99 of 56 ms or refused calls. | They share cores only while that leaves each half idle |
| The disk's interrupts | They took 17 to 39% of one core, and a worker that had it held up its crews. | That core goes to the generator and the mocks |
| The device | It serves one request at a time, and a piece of 1 MiB with its sync held it for 1.5 to 4.4 ms. Three keepers wrote 130 to 380 such pieces a second, blank segments included. | Pieces of 256 KiB, with one sync for the file |
| The log's writer waits for a core | It waited about as long as it ran, or longer, and interrupted a follower or a saver in each sync. | A short slice, and the carrier's core |
| Followers wait behind savers | The slowest 1% of their wakings took 2 to 4 ms. | Savers have `SCHED_BATCH` and a long slice |

The second and third are gains of a local cluster only. Page faults made none of the slow passes that we looked at, but the first run on a fresh machine pays 4 ms for each MiB of new page cache, against 0.4 later.

## What each change gains

| Change | Measured | Without | With |
| --- | --- | --- | --- |
| The carrier | In turns at 210 | 14.1/40 | 12.2/25 |
| | The cores' worth of time that six leaders spend in passes | 5.2 | 4.1 |
| Small pieces | In turns at 180, on 20 million accounts | 14.5/41 | 13.6/29 |
| | The p99 of a sync there | 11.1 | 6.9 |
| Writing pieces back in place of syncing each | 64 MiB on an image of ext4 with a journal, in ms. The machine's own disk has no journal, and showed no gain | 802 to 1,637 | 78 to 103 |
| The writer's short slice | A sync with its wait, in turns at 225 | 1.0/5.7 | 0.8/2.8 |
| The writer on the carrier's core | The mean wait for the log, in turns at 240, twice | 4.0, 4.7 | 3.0, 3.3 |
| Savers' policy | In turns at 180, on 20 million accounts | 13.6/29 | 12.6/25 |
| | In turns at 225 and at 240, on one million | 12.0/23, 18.5/82 | 11.6/21, 18.5/124 |
| The interrupted core | Single runs at 210 and 240 | 11.5/24, 16/52 | 11.2/20, 14/27 |
| Workers' cores | How many they had in the 2 s before the measured load | 6 to 12 | 12, once funding had ended |

These are the p99s of all but the savers' policy together, in alternating runs of 4 s. "Over" means that over 1% of calls were refused.

| | 180 | 210 | 240 |
| --- | --- | --- | --- |
| Before | 35*, 44, 23 | 51, 30, 51 | over, over, over |
| After | 21, 23, 21 | 23, 29, 33 | 32, 158, 212 |

That is about one step, and it includes the two gains that only a local cluster has. No run had the product's changes with the old dealing of cores. A carrier costs a core, half of which it spends polling, so the cluster uses 2 to 3 more.

## The carrier

A lane that writes its own links spends 250 µs of a beat in system calls, and leaves the links unread during its pass. [An earlier trial](the-beat.md) of a polling thread lost, but then no thread had a core of its own.

| Who serves the links, in single runs at 195 | p50/p99 |
| --- | --- |
| The lanes | 12.5/25 to 17/51 |
| Sleeping threads write, and lanes read | 12.9/27 |
| Sleeping threads do both | 16.5/34, 18/39 |
| **A polling thread does both** | **11.6/22 to 13.1/27** |
| That, with leaders that sleep and have no cores of their own | 15/31, 16/32 |
| That, with leaders that sleep on their own cores | 13.3/25, 15/31 |

One thread could not keep up with many peers on a costly network. So nothing depends on it: lanes hand it their writes only while its round began under 400 µs ago, and otherwise serve the links as before. That was not measured on separate machines.

## The layout

Six shards stay the default. On this host a keeper gets five or six cores, so a third leader takes the carrier's.

| Shards, in single runs | 210 | 240 | Committed of 300 |
| --- | --- | --- | --- |
| 3 | over | | |
| 6 | 11/20, 12/24 | 14/27, 17/42 | 246, 277 |
| 6, with followers on two lanes | 13/84 | 20/96 | 262 |
| 9 | over or 17/266 | 21/44, 23/59 | 270, 271 |

The runs at 210 in the last two rows began with too few cores for the workers. A shard now splits for its load only while a keeper has had two cores for each leader and two more, for the whole minute. Six shards stayed six through 85 s at 240.

## What failed

| Tried | Result |
| --- | --- |
| All lanes of all keepers strike on multiples of the wall clock | Two separate runs looked like the best of the day, at 11.8/22. In turns it was nothing: 12.4/31 against 12.2/25, and 19.5/100 against 19.8/95, with as many syncs. It may yet save packets among many keepers. |
| Direct I/O for the log | A sync took 0.8/4.8 either way, and the writer saved at most 0.3 µs an invocation. A leader would have had to read the device for every follower that is behind. |
| Fewer syncs: one in 0.7 ms, or after a wait of 0.1 ms | A third fewer syncs, and 0.5 to 0.8 ms more at p50. One sync already serves all shards. |
| Pieces of 64 KiB, or no blank segments | Syncs took 1.0 to 1.3 ms in place of 0.7. |
| Beats of 1, 1.25 and 2 ms, in turns at 225 | 14.8/54, 15.3/60 and 15.7/30, against 13.8/27. Shorter beats win only below the limit. |
| Polling with `pause`, or a carrier that looks an eighth as often | Nothing. |
| Savers with `SCHED_IDLE` | As good as the policy that was kept, but with nine shards they starved, and a piece took 160 ms. |
| Savers that yield after each block, or short slices for lanes | Nothing. |
| Savers or followers may use the carrier's core too | Nothing. |
| LZ4's acceleration in savers, where it is 45% of the time | At 2 it is a fifth quicker and at 4 a quarter, which is 0.5 µs an invocation. Files grow by 4% and 10% for good. |
| Workers in one pool of cores | They took 47 µs in place of 42. |

## What is left

- Followers, savers and mergers fill the two or three cores that the pollers leave, while the leaders' cores are a quarter idle. On 20 million accounts, savers and mergers take 9 to 11 µs an invocation.
- There the slowest 1% of syncs still take 6 to 7 ms, and of pieces 10 ms. We think that the host is slow to take new blocks, and cannot see that from inside.
- The house account's lane is 78 to 91% busy where the others are 65 to 78%.
- With a keeper killed at 120, the worst second had a p99 of 28 ms, and no call failed.
