# Where the time goes

## The question

At the customer's full size, which stage takes a payment's time, and are the machines computing or waiting meanwhile? One host cannot answer that, as it has cores
for three keepers and no network. Earlier runs put 600 workers on 24 machines, so it is also open what 600 separate machines cost the keepers.

## The run

Release 0.6 (`9cf8fec6`) ran `halvard` on 40 million accounts at 120,000 a second for 5 minutes, once, with default settings and no planned fault. Its audit of 18.8 million balances and 724,724 payouts passed.
**It was not quite the full size.** At most 500 machines could be had, so the 600 workers ran on 484 machines with one core each. Twelve keepers had 8 cores, and 4 generators had 4.
The machines were virtual and had other tenants, and their network was a tunnel that runs on their own cores.

    testing/on-machines $HOSTS --me $(hostname) --accounts 40000000 --seconds 301 load full --rate 120000
    testing/time-budget/report.py full.*.json.gz

## The table

Times are in ms. A stage is timed at its leader. Its mean is exact, and its percentiles are the buckets of the keepers' histograms.
"Half, 90%, last" ranks the twelve keepers by their means, so the step from the second to the third is the long tail among machines.

| | Typical (p50) | Slowest 1% (p99) | Mean | Half, 90%, last | The limit |
| --- | --- | --- | --- | --- | --- |
| **A whole call, at its caller** | **24.8** | **196** | | | **10 on a quiet network. The floor had 25 to 33 and 99 to 126 here** |
| The wait for admission, and the prelude | under 0.5 | 20 to 50 | 3.3 | 3.1, 7.1, 7.3 | 1.5 |
| The debit's queue at its entity | under 0.5 | under 0.5 | 0.1 | 0.1, 0.2, 0.4 | 0 |
| The debit's crew | 3 to 5 | 20 to 50 | 6.0 | 5.9, 10.8, 19.5 | 2 |
| The debit's log | 3 to 5 | 20 to 50 | 4.9 | 4.5, 8.6, 14.5 | 2.3 |
| The credit's queue | 0.5 to 1 | 15 to 20 | 1.2 | 1.1, 2.0, 2.7 | 0 |
| The credit's crew, which starts beside the debit's log | 5 to 7.5 | 20 to 50 | 7.5 | 7.3, 16.6, 19.8 | 2 |
| The credit's log | 3 to 5 | 20 to 50 | 5.0 | 4.7, 11.1, 14.9 | 2.3 |

**How the limit is counted.** A transfer needs nine hops and two syncs in turn. The least round trip here is 2 ms, and an idle sync took [0.3 ms](roofline.md#what-the-machines-allow) on such machines, which makes 9.6 ms.
The prelude's limit is two round trips and the service's 1 ms, for three calls in ten. The *floor* is a program that sends only those messages and makes those syncs and hashes.
It ran on the same keepers and generators, with 48 of the workers' machines, for 8 s before the run and 8 s after it. The ranges are over its four generators and both runs.
So the typical call is level with the floor, and at 2.6 times the arithmetic limit. The p99 is 1.6 to 2 times the floor's. A floor this noisy cannot judge the goal of 20 ms.

| What a machine did, in cores | A keeper, of 8 | In its quickest 90% of the time | In its slowest 1% | A worker's machine, of 1 |
| --- | --- | --- | --- | --- |
| Computing in Twinrun, polling included | 0.74 | 0.83 | 0.72 | 0.014 |
| In Twinrun's system calls, for sockets and files | 0.75 | 0.87 | 0.61 | 0.006 |
| Other programs: the tunnel, and the recorder | 1.03 | 1.20 | 0.99 | 0.032 |
| Idle | 4.04 | 3.97 | 2.95 | 0.933 |
| Taken by other tenants | 1.00 | 0.63 | 2.44 | 0.020 |
| Threads that are ready and have no core | 1.22 | 1.28 | 2.91 | 0.043 |
| The disk has a request open, as a share of the time | 32% | 31% | 34% | 0 |
| Packets a second | 22,200 | 28,400 | 16,500 | 228 |
| Commits a second | 18,100 | 23,700 | 14,900 | |
| A debit's crew and log, in ms | 10.9 | 9.1 | 57.2 | |

The middle columns rank each keeper's intervals of 2 s by how long its calls waited, and leave out those in which it led nothing. Interrupts and the kernel's own threads are in no row.

## What it says

**The machines mostly wait, and they wait for each other's messages.** Twinrun's own threads used 29 of 596 cores, and the tunnel and the recorder 31 more. Handlers took 4.6 cores in all, 90% of that on 142 of the 484 machines.
A crew's stage takes 6 ms, of which a copy computes for some microseconds. A log's stage takes 5 ms, although the leaders that gave up as slow logged syncs of only 0.1 to 0.3 ms.

**The last keepers were last because their machines were slow.** In the slowest 1% of intervals a keeper had less work than usual, but other tenants took four times as much of it.
The keeper with the highest means lost 2.4 cores over the whole run. Leaders do flee such machines, and shards changed leader 30 times in the 5 minutes.
That left the work uneven: one keeper averaged 39,800 commits a second, and two had under 700.

**One caller lost 10 s, and that is not traced.** Between seconds 9 and 29, one generator of four counted 34,648 errors, nearly all `unavailable`. The other three had none in the whole run.
That is 0.1% of all calls, and it is the p99.9 of 9 s. In those seconds the balancer made the run's only moves, of five replicas, and several shards changed leader.
So either that client kept to a keeper that no longer served it, or one link of the tunnel stalled. Its machine was not short of cores.

## Past the peak

These are single runs of 11 to 13 s on the same keepers, and each passed its audit. Rates are in thousands a second.

| Workers | Accounts | Offered | Committed | p50, p99 | The mean wait for admission and the prelude | A keeper's idle cores |
| --- | --- | --- | --- | --- | --- | --- |
| 48 | 1 million | 120 | 119.5 | 31, 150 | 2.8 | 3.5 |
| 48 | 1 million | 240 | 191 | 138, refusing | | |
| 48 | 1 million | 400 | 260 | 815, refusing | 86 | 3.2 |
| 600 | 40 million | 300 | 205 | 259, refusing | 70 | 4.2 |

The generators fell behind in the last three, by up to 5.7 s at 400, so those latencies are partly theirs.
**The cluster refuses work while half of its keepers' cores are idle.** One thread leads a shard, and twelve keepers have twelve shards. At 300, the busiest lanes ran 94 to 97% of the time, polling included,
and calls stood in line for admission six times as long as for their crew.

## What stands in the way

1. The peak is bounded by the number of leading threads, and by a limit on open calls that shrinks when a slow machine makes work late. More shards, and shedding by a lane's own busy share, come first.
2. A keeper spends 2.4 times as much on system calls and the tunnel as on computing. It handles more than one packet for each commit, so fewer and larger writes to each peer come next.
3. The tail follows the slowest machine of a call's path. A leader should leave a slow machine sooner, and the balancer should not then pile shards on a few.
4. More workers would change nothing. Their machines are 93% idle.

## One host, before release 0.7

**The question.** [The carrier](the-carrier.md), [batches in the leader](leader-batches.md), [cheaper entries](cheaper-entries.md) and [cheaper copies](copies-in-place.md) were each timed without a recorded profile,
and three of them on a crowded host. What does the release build gain from them together?

**The answer is thin.** In the one round that counts, it held 20 ms one step higher than release 0.5. It committed no more of 300, and used 7 to 13% more processor time for each invocation.
On a quieter day `cb8bad51`, from just before 0.5, had held that step too, in two rounds of three.
The new build also deals out cores better in a local cluster, which users' own machines do not gain. These runs cannot tell that gain from the others.

### Every run

Release 0.5 (`546d0c6e`) and `49fd30b6` were each built with `cargo build --locked --release` and their own recorded profile. They took turns on a fresh virtual machine with 32 cores of an AMD EPYC, with the data on its disk.
Each used its own generator and mocks. Every audit passed. Rates are in thousands a second, and a pair is p50/p99 in ms.

    twinrun bench --workers 12 --accounts 1000000 --seconds 4 --seed SEED --rate 150000,180000,210000,240000,270000,300000

The seeds of the three rounds were 90418 to 90420. **The host was not quiet.** A star marks a run in which other tenants took over 3% of the processor time, and such a run counts neither way.
The method asks for three that count on each side, and we have one. Each cell has the rate committed, the pair, and the µs of processor time for an invocation. "Over" means that over 1% of calls failed.

| Build and round | Stolen | 150 | 180 | 210 | 240 | 270 | 300 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5, first* | 12.8% | 149, 19/86, 115 | 163, 98/over, 109 | 194, 71/over, 103 | 229, 50/over, 93 | 240, 61/over, 90 | 240, 68/over, 88 |
| New, first* | 8.0% | 150, 12.5/36, 123 | 180, 15/55, 110 | 209, 15/43, 100 | 239, 16.5/45, 94 | 264, 23/over, 89 | 248, 86/over, 96 |
| 0.5, second* | 4.1% | 149, 14.5/33, 111 | 180, 9.7/26, 98 | 209, 10/23, 89 | 239, 13.6/31, 85 | 263, 39/over, 83 | 287, 46/over, 77 |
| New, second* | 3.3% | 149, 7.6/17, 118 | 179, 10.6/24, 111 | 209, 11.6/26, 101 | 239, 13.6/29, 95 | 266, 24/246, 89 | 299, 20/130, 85 |
| 0.5, third | 0.2% | 149, 8.1/18.0, 105 | 179, 9.0/18.3, 97 | 209, 11.0/22.5, 91 | 241, 14.7/240, 85 | 267, 15.6/191, 79 | 286, 21/over, 78 |
| New, third | 2.6% | 149, 7.8/14.1, 119 | 179, 8.3/17.7, 108 | 209, 9.5/18.7, 98 | 239, 11.7/24.4, 91 | 269, 19.5/45, 87 | 286, 25/over, 87 |

Only the cells with "over" had errors. The third round was not even: during the new build's last two steps, other tenants took 8.6 and 3.3%, against 0.1% or less during the old one's.

The new build then ran each of these once, on a million accounts unless the row says otherwise. A time after "over" is the p99 of the calls that were answered.

| Run | Stolen | Offered: committed, p50/p99, µs |
| --- | --- | --- |
| Past the peak, 3 s each | 2.4% | 330: 318, 29/over (67), 81. 360: 306, 47/over (473), 85. 420: 316, 168/over (461), 84. 480: 323, 66/over (434), 83 |
| Three times the peak, 8 s* | 5.2% | 968: 281, over (137), 91. Every error was a 429. The generator's own lag had a p99 of 206 ms |
| `atomic-shared`, 4 s each | 0.1% | 90: 89, 7.2/12.7, 140. 120: 119, 9.0/14.6, 129. 150: 148, 10.4/22.9, 112 |
| `atomic`, 4 s | 0.1% | 60: 59, 15.0/27.8, 265 |
| Five keepers and three replicas, 3 s each* | 7.4% | 120: 120, 10/29, 149. 180: 180, 14/45, 117. 210: 210, 16/40, 106. 240: 237, 42/229, 97. 300: 267, 82/over (537), 92. 360: 275, 119/over (414), 93 |
| Five keepers and five replicas, 3 s each | 2.8% | 120: 120, 12/31, 176. 180: 179, 20/95, 129. 210: 175, 32/over (293), 134. 240: 194, 32/over (134), 125. 300: 179, 350/over (889), 136. 360: 165, over (737), 147 |
| `--http --batches`, 4 s each | 1.7% | 180: 179, 16/48, 127. 210: 210, 25/85, 118 |
| `keeper-killed`, 18 s | 0.9% | 120: 120, 7.8/19.3, 126. Its two shards served again after 18 ms, the longest wait was 51, and no call failed. One-second p99s of 33 and 31 missed the two requirements of 20 |
| 40 million accounts, 5 minutes | 3.0% | 180: 179, 12.1/81, 118. The p99.9 was 241 and the longest wait 546 |

The last run had `--dated-keys`, and `twinrun retention --keep-keys 60s --keep-history 60s` from its start. Its stolen share includes the funding and the audit of 23.8 million balances, and is too close to 3% to say whether it counts.
It refused 11,755 calls, all between about seconds 70 and 100. The keepers took up to 16.5 GB of memory, and ended with 40.7 GB on the disk. The disk was still filling late in the load, so the run shows no steady state.

### By stage and by role

The bench prints processor time by role. The stages are the means of the keepers' `twinrun_stage_seconds`, and the threads' times come from `testing/time-budget/record.py`.
The short run is the new build's third round, with the step's second of warm-up. In the starred rounds, no stage at 240 took over 1 ms more.

| Mean, in ms | At 240 on a million accounts | At 180 on 40 million | The limit above | That count on one host |
| --- | --- | --- | --- | --- |
| **A whole call, at its caller (p50)** | **11.7** | **12.1** | **10** | **0.9** |
| The wait for admission, and the prelude | 1.35 | 1.89 | 1.5 | 0.4 |
| The debit's queue at its entity | 0.00 | 0.02 | 0 | 0 |
| The debit's crew | 2.40 | 2.44 | 2 | 0.1 |
| The debit's log | 1.97 | 2.96 | 2.3 | 0.3 |
| The credit's queue | 0.66 | 0.68 | 0 | 0 |
| The credit's crew | 2.53 | 3.13 | 2 | 0.1 |
| The credit's log | 2.00 | 3.02 | 2.3 | 0.3 |

The limit above is for a round trip of 2 ms, which this host does not have. The last column counts the same nine hops and two syncs with a round trip of 0.1 ms and a sync of 0.2 ms.
Those two were measured on such a host earlier, and not in these runs. So under this load a typical call takes 13 times the limit of one host, and about as long as the limit for separate machines.

| | At 240 on a million accounts | At 180 on 40 million |
| --- | --- | --- |
| µs for an invocation: keepers, workers, the generator, the mocks | 54, 26, 6, 5 | 76, 29, 8, 6 |
| Cores in lanes, polling included | 8.5 | 8.9 |
| In carriers, polling included | 2.3 | 2.2 |
| In savers, and in mergers | 1.1, and 0.1 or less | 1.0, 0.5 |
| In the logs' writers | 0.7 | 0.7 |
| In workers: handlers, main threads, effects | 4.7, 1.0, 0.4 | 3.9, 0.9, 0.3 |
| In the generator, and in the mocks | 1.5, 1.1 | 1.3, 1.0 |
| Of all these, in the kernel | 7.0 | 7.1 |
| Idle cores | 9.7 | 10.2 |
| Threads that are ready and have no core | 7.0 | 8.0 |
| MB written to the disk a second | 564 | 337 |

### What stands in the way now

1. **Threads wait for a core while cores are idle.** Seven are ready at any time, and nearly ten cores do nothing. We did not record which threads wait.
   [The carrier's trials](the-carrier.md#what-is-left) found followers, savers and mergers crowded on the few cores that the pollers leave.
2. **The peak is about 320, and takes only 26 to 27 of the 32 cores.** Six lanes lead, and they run all the time, as they poll. These runs cannot tell their work from their polling.
   Their profile [is flat](leader-batches.md#what-the-profile-said), and [so is that of applying](cheaper-entries.md#the-floor), so no single cost is left to remove there.
3. **The savings in the code do not show in the total.** The carriers take nearly 10 µs an invocation at 240, and the whole is 6 µs above release 0.5. Handler threads take 20 µs, where [the aim was 13](copies-in-place.md).
4. **A stage takes 2 to 3 ms, for microseconds of computing on each call.** The rest goes to the call's batch, to [the beat](the-beat.md) and to waits for a core. Shorter beats [lost near the peak](the-carrier.md#what-failed).
5. **The tail at 40 million accounts is not traced.** Its p99 is four times the goal, and each log stage takes 1 ms more than in the short run, at a lower rate. Other tenants may be part of the cause.
6. **Past the peak, the calls that are taken wait too long.** Their p99 is over 400 ms from 360 to 480. With five replicas, the rate committed also falls, from 194 to 165.
7. **HTTP batches may have become slower.** Their p99 at 180 was 48, where `cb8bad51` had 20 to 23 on another day. That is one run, and the two builds should take turns.
