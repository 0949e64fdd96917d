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
