# The beat, and cores of their own

**The problem.** Release 0.4 held a p99 of 20 ms up to 90,000 invocations a second on 32 cores. Its keepers used 10 cores at 30,000 a second and 11 at 150,000.
A leading lane rested for as long as it had worked, so cheaper code only made smaller batches, and each batch woke many threads. The kernel of these virtual machines
wakes a thread on a core that is running, so those threads waited about as long as they ran while other cores idled.

All figures are single runs of 2 s for each rate on 32 virtual cores, with 12 workers, a million accounts, 16 codegen units and no recorded profile. Every audit passed.
A cell is p50/p99 in ms, and "over" means that over 1% of calls were refused. Rates are in thousands a second. Equal settings differed by up to a factor of two near their limit,
so only rows of one table should be compared, and only roughly. [Performance](../../docs/performance.md) has the alternating runs.

## The beat and polling

| Setting, with 6 shards but for the first row | 2 | 120 | 180 | Most committed |
| --- | --- | --- | --- | --- |
| As before, with 9 shards | 4.1/8.3 | 13/26 | over | 145 |
| A beat of 1 ms, slept through | 4.3/9.2 | 12/25 | 25/94 | 179 |
| The same, but leading lanes poll and act on proofs at once | 1.9/4.4 | 6.9/14 | 21/204 | 183 |
| That, with each process held to its own cores from outside | 1.9/4.3 | 5.9/12 | 9.9/44 | 245 |
| Polling, with each lane and each worker held to one core from outside | 1.8/4.3 | 7.0/13 | 13/29 | 221 |
| That, with 4 lanes in place of one for each shard | 1.8/4.8 | 6.4/12 | 12/25 | 213 |
| That, with a beat of 1.5 ms | 1.8/4.0 | 7.0/12 | 11/21 | 235 |

Polling halves the latency, and cores raise the peak. The beat is shorter in proportion while a lane has under 30 inputs in it, so a lone call never waits.
That counts inputs and not time, so it does not bring the old fault back.

At first a lane polled whenever it had open calls, so each heartbeat cost 1.5 ms of polling while those calls only waited. It now polls only for 20 ms after a dispatch.
These are the cores that the busiest of three keepers used, in a dev build. The host was crowded, so a mock of `/proc/stat` showed the keepers spare cores.

| A lane polls | No calls | 1 call waits for the bank | 12 do | 4 wait for a paused handler |
| --- | --- | --- | --- | --- |
| With any open call | 0.04 | 0.14 | 0.27 | 0.25 |
| After a dispatch | 0.04 | 0.08 | 0.10 | 0.13 |

A lane for each shard did as well as four lanes. So **no shard changes lanes**: a follower that becomes a leader has a thread already, and only that thread's core changes.

## Who gives out the cores

The first design had every process bind each of its busy threads to the idlest core, with no coordination. It needed no knowledge of roles, and gained little.

| Setting | 120 | 180 | Most committed |
| --- | --- | --- | --- |
| Each thread for itself | 7.6/15 | 19/168 | 171 |
| The same, with a longer memory of each core's load | 6.8/13 | over | 173 |
| The same, with one polling thread that reads all links, or that also writes them | 7.2/16, 7.9/15 | over | 147, 153 |
| The same, with lanes that sleep and wake for each message | 8.3/19 | over | 159 |
| The same, with 3 shards, or with 9 and a beat of 1.5 ms | 7.2/16, 7.8/17 | over | 163, 169 |
| No binding, but time slices of 0.3 ms | 8.5/74 | over | 181 |

Keepers move their work among workers five times a second, so a core that looks idle is about to be busy. [The patch](the-beat-trials.patch) has these trials.
So `crates/local` divides the cores among the processes that it started, by their measured work, and each keeper binds its polling lanes within whatever cores it has. On another host:

| Setting | 120 | 180 | 210 |
| --- | --- | --- | --- |
| No cores dealt | 8.1/16 | over | over |
| Dealt, with one pool for all workers, twice | 9.3/19, 8.8/20 | 42/395, 19/48 | over |
| That, with no polling | 14/21 | 22/44 | over |
| A core for each worker | 7.8/15 | 18/41 | over |
| One pool, and leading lanes bound | 7.4/14 | 13/26 | over |
| One pool, leading lanes bound, and followers kept off their cores | 9.2/19 | over | over |
| **A core for each worker, leading lanes bound, and followers kept off their cores** | **7.1/13** | **13/25** | **24/55** |
| One pool, and a thread that reads only the keepers' links | 8.5/15 | 16/32 | over |

A core for each worker starved the HTTP port, whose threads waited 3.7 times as long as they ran on a noisy host, so light workers now share one. With handlers of 1 ms, some workers got one core
and some two, and the p99 at 5,000 a second was 71 ms. Such workers now pool their cores.

## Smaller changes

Two runs of each, after the other work on [leaders](leader-cache-misses.md) and [workers](workers-on-a-beat.md). These are p99s.

| Change | 180 | 210 | 240 | Kept |
| --- | --- | --- | --- | --- |
| None | 20, 19 | 40, 36 | over, over | |
| An entry is sent before its leader applies it | 21, 19 | 31, 27 | over, 42 | |
| That, and the links are read then too, and have no gap | 18, 18 | 30, 20 | over, 104 | Yes, with the gap |
| Lanes are not bound | 19, 20 | 31, 42 | 91, 79 | |
| Work moves among workers every 2 s, for 0.2 | 18, 20 | 30, 23 | 37, 24 | |
| Savers have `SCHED_IDLE` | 18, 14 | 30, 22 | 67, 26 | No: they could starve |
| A keeper's threads have slices of 0.5 ms | 18, 16 | 26, 19 | 48, 32 | |
| The listener naps for an eighth as long | 18, 17 | 28, 22 | 47, 40 | |
| Polling pauses between its yields | 19, 17 | 28, 22 | 36, 68 | |

Every row beats the first, so the first was probably unlucky, and **none of these gains is established.** All had 12 ms of slack for a late proof. That went back to 4,
as it broke a fault test's limit and had shown no gain. A repeat with fixed seeds decided nothing, because other tenants took 4 to 10 of the cores. It should be made again, beginning with the
slower move among workers. On that host the cluster committed only 100 to 170, and leaving a full lane's writes to another thread was no better.

## What limits it now

At 180, with 11/23, these were the cores in use, of 32.

| Threads | Cores |
| --- | --- |
| Lanes, with their polling | 8.4 |
| The log's writers, and the stores' savers | 0.6 and 1.0 |
| Workers: handlers, and lookups | 5.9 and 1.0 |
| The generator, and `risk` | 1.2 and 0.7 |

The host is not full. The limit is the busiest leading lane, at roughly 9 µs for a commit. Once its pass outlasts the beat, every stage of its shard takes two passes, and the crew and the log
each go from 2 or 3 ms to 15 or more. Past the peak it still commits less: `hot` fell from 186 to 109.
In one run, nine shards carried 240 where six did not, but they cost the keepers a tenth to a quarter more, and were no better at the p99.

Not built: a split that follows a lane's busy share in place of a fixed rate, one dispatch for each pass in place of two, and compression off the leader's thread.

## After a tester's review

Pooling the workers halved their smoothed work, so the cores were dealt back and forth, and handlers of 1 ms had a p99 of 40 ms at 2,400 a second. Their work is now smoothed as a whole.

A local worker that restarted itself while it was held to one core kept one handler thread, so it is now told how many to keep. By reading, a keeper that was given back all cores just as it
freed its lanes could keep the narrow share, so it now looks once more. That race has no test.
