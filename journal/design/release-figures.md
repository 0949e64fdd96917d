# The measurements of release 0.1

These were the manual's figures for the release (0da52c1) and the builds before it. They had threads pinned by `twinrun dev`, a
connection for each pair of lanes, and in some runs forwarding. None of that exists any more, so they are kept here.


One 32-core host runs a whole cluster at **120,000 invocations a second with a p99 of 17 ms**, on the `halvard` mix
with 40 million accounts for 5 minutes. Over HTTP it holds 60,000. **At 150,000 it held the target of 20 ms in one run of
three**: p99 was 15, 20.4 and 84 ms, on different commits and machines. With a million accounts, 150,000 held in every short sweep.

![Latency against load](release-latency.svg)

## The machine

A virtual machine with 32 AMD EPYC cores, 125 GiB and one ext4 disk ran the cluster, the mocks and the
generator, and nothing else. The cluster had 3 keepers, 12 workers, 3 copies and 3 replicas, with fsync, TLS and
pinned threads. All three keepers shared the disk.

The host had other tenants. **Steal** is the share of the machine's CPU time that the host withheld during a
measurement, from `/proc/stat`. A few percent can double p99, so it stands beside each figure. **CPU** is seconds per
1,000 invocations, the generator included. It leaves out the mocks where the command has `--cluster`.

Figures are from commit `7ddffc3` unless they name another. Those marked † are from `a54f899`, which placed background
threads differently and had longer turns. Each commit ran on a fresh machine of its own, and none of those runs is left out.
Figures marked ‡ are from `60b86e2`, on the development machine, which is of the same type. That commit and `a0d4d65`
keep followers off the background cores while a keeper is down.
Each figure is one run unless it says otherwise, and every run of load passed its audit. Times are in ms
unless marked. [Benchmarking](../../docs/internals/benchmark.md) has the method. Below, `$B` is:

    twinrun bench --workers 12 --accounts 1000000

## Targets

A rate counts only if its p99 is within 20 ms. It is the highest of those tried, in the sections below.

| Measure | Result | Floor | Goal |
| --- | --- | --- | --- |
| `halvard`, 40 million accounts, 5 minutes | 120,000/s †, and 150,000/s ‡ in one run of three | 120,000/s: met | 240,000/s: **missed** |
| The same over HTTP † | 60,000/s | 60,000/s: met | 120,000/s: **missed** |
| `hot` | 150,000/s | 50,000/s: met | 200,000/s: **missed** |
| Against PostgreSQL, uniform | 8.8x at `d12faf4`. At `7ddffc3`, with 5% steal, no rate tried held | 2x: met at `d12faf4` | 5x: met at `d12faf4` |
| Against PostgreSQL, Zipf | 31x | 20x: met | 50x: **missed** |
| p99 of a lone `deposit`, Rust client, 3 copies | 1.4 ms | 3 ms: met | 1.5 ms: met |
| From 5 runtime calls to 500 | No difference at p50 | 1 ms: met | 0.3 ms: met |
| Keeper memory per account and replica, IDs included | 214 bytes, and 143 † | 250: met | 100: **missed** |
| Keeper memory per ID and replica † | 4.2 bytes | 4 bytes: **missed** | Bounded by a cache: **missed** |
| Rate with 200 million IDs stored † | 80% and 85% of the peak | 80%: met | 95%: **missed** |
| Serving after a restart † | 2.1 s | 30 s: met | 10 s: met |
| Serving after losing its disk, under load | 33 and 53 s | 3 min: met | 1 min: met |
| p99 through snapshots and compaction at 120,000/s † | 17 ms over the run, and 77 in the worst second | 20 ms: met over the run only | |
| p99 through a rebuild at 120,000/s | 23 and 24 ms | 20 ms: **missed** | |
| An idle `twinrun dev` | 4.8% of a core, 278 MB | 5% and 500 MB: met | |

The journal has the profiles and the designs that were tried, for [the keeper](keeper-speed.md) and for
[the tail](tail-latency.md). [Deployment](#600-worker-machines) has the runs on many machines.

## Forty million accounts

    twinrun dev --dir D --workers 12 &
    twinrun bench fund --cluster D/cluster.json --accounts 40000000
    twinrun bench --cluster D/cluster.json --accounts 40000000 --opening assume|read \
        --rate RATE --seconds 300 --seed SEED [--http]

The first two runs shared a cluster, and the others had one each. There was no election after a cluster's start.

| Offered a second | 120,000 † | 150,000 † | 150,000 | 60,000 over HTTP † | 150,000 ‡ |
| --- | --- | --- | --- | --- | --- |
| Seed | 6434 | 48292 | 79197 | 7355 | 6102 |
| Started after | Funding | The first run and a probe | Funding | Funding and a probe | Funding and a probe |
| Funding, s (steal, %) | 81 (3.2) | | 96 (5.6) | 77 (4.2) | 80 |
| Committed a second | 119,500 | 149,400 | 149,300 | 59,700 | 149,400 |
| p50, p99, p99.9 | 8.6, 17, 24 | 10, 20.4, 33 | 10, 84, 159 | 8.3, 13, 16 | 7.0, 15, 28 |
| Worst one-second p99 | 77 | 97 | Infinite | 24 | 101 |
| Longest wait of any account | 91 | 127 | 378 | 47 | At most 166 |
| Errors | 0 | 0 | 25,096, all 429 | 0 | 0 |
| Steal, % | 0.4 | 0 | 1.4: 8.7 in the first 30 s | 0 | 0 |
| CPU: keepers, workers, generator | 0.116, 0.056, 0.009 | 0.101, 0.049, 0.010 | 0.110, 0.052, 0.011 | 0.242, 0.077, 0.026 | 0.104, 0.045, 0.010 |
| Peak resident memory of the largest keeper | 5.7 GB | 5.7 GB | 8.6 GB | 5.6 GB | Not recorded |
| Disk at the end, all keepers | 25 GB | 35 GB | 34 GB | 20 GB | 28 GB |

A keeper's memory reached its peak during funding. We have not found why the third run's was higher, nor how much of
its tail was steal. 120,000 was not run for 5 minutes at `7ddffc3`.

The probe ‡ offered 180,000 for 6 s, and had a p99 of 55. The probes † ran each rate for 5 s, with up to 0.3% steal:

| Client | p99 at each rate | Most committed a second |
| --- | --- | --- |
| Rust | 150,000: 15. 180,000: 22. 210,000: 34. 240,000: infinite | 233,300, with 429s |
| HTTP | 60,000: 14. 90,000: 37. 120,000: 1,417 | 100,300 |

After the HTTP run, one keeper was killed with SIGKILL and started again on the idle cluster, with no steal. It counted as
serving when its `/healthz` passed and `twinrun node safe-to-stop` allowed one of its peers to stop.

    twinrun bench --workers 12 --accounts 40000000 --scenario keeper-rebuilt --rate 120000 --seconds 70

| Commit | Serves after | p50, p99, p99.9 | Worst second | Errors | CPU | Steal, % |
| --- | --- | --- | --- | --- | --- | --- |
| `a54f899` | 32.5 s | 8.7, 23, 49 | 65: **missed**. 20 of the rebuild's 33 seconds were over 20 | 0 | 0.154 | 0 |
| `a0d4d65` | 52.9 s | 9.1, 24, 44 | 46: **missed** | 0 | 0.183 | 1.8, funding included |

## Two hundred million IDs †

On a fresh `twinrun dev --workers 12`, the same rates ran once before and twice after 309 s of `--rate 600000`, which
filled the store. **Merges of ID rows begin only at about 240 to 360 million IDs**, so these figures do not include them.

    twinrun bench --cluster D/cluster.json --accounts 1000000 --mix deposit --keys uniform --opening fund|read \
        --rate 200000,300000,400000,500000,650000,750000,850000 --seconds 3

| IDs stored, millions | p99 up to 650,000 | Most committed a second, with 429s | CPU at 500,000 | A keeper's mean resident memory | Disk, all keepers | Steal, % |
| --- | --- | --- | --- | --- | --- | --- |
| 1 to 15 | 5.7, 6.8, 8.7, 11, 22 | 735,700 | 0.047 | 1.07 GB | 8.4 GB | 0.1 |
| 195 to 207 | 6.0, 7.3, 9.2, 17, infinite | 589,100 | 0.052 | 1.87 GB | 36 GB | 0.3 |
| 207 to 220 | 5.2, 7.7, 9.3, 14, infinite | 626,700 | 0.051 | 1.92 GB | 38 GB | 0.1 |

All three held 500,000 and no higher rate, so [Targets](#targets) compares their peaks. The memory per ID is the growth in
resident memory, so it includes whatever else the load left allocated; [Storage](../../docs/internals/storage.md) has the store's own share.
The filling committed 579,100 a second with 0.9% steal and no election, and 3.5% of its requests got a 429.

## Latency against load

    $B --rate RATES --seconds 3 --seed SEED

The tag `baseline` and the current code took turns, with the seeds 33603, 88636, 62018, 32986, 69155 and 13817. Cells list the
runs in order. Steal was at most 0.4%, except in the baseline's first run, where it was 0.6 to 4.6%.

| Offered a second | p99 | Median p50 | Median CPU | Baseline's p99 | Its median CPU |
| --- | --- | --- | --- | --- | --- |
| 20,000 | | | | 15, 12, 12 | 0.89 |
| 40,000 | 8.4, 7.9, 8.2 | 5.2 | 0.44 | 39, 36, 29 | 0.55 |
| 60,000 | 9.5, 8.8, 9.0 | 5.8 | 0.33 | 47, 25, 16 | 0.38 |
| 90,000 | 10, 9.7, 9.9 | 6.2 | 0.26 | 61, 28, 39 | 0.27 |
| 120,000 | 12, 11, 12 | 7.1 | 0.21 | | |
| 150,000 | 15, 14, 16 | 9.0 | 0.18 | | |
| 180,000 | 26, 19.7, 22 | 11 | 0.15 | | |
| 210,000 | 58, 37, 81 | 15 | 0.13 | | |
| 240,000 | 164, 119, 214 | 34 | 0.12 | | |
| 270,000 | Infinite | 57 | 0.12 | | |

The only errors were 429s: in one run at 240,000, and in all at 270,000, where 241,000 to 264,000 a second committed.
Three more sweeps ‡, with no steal, each held 180,000, with a p99 of 15, 14 and 17.

| Command | p99 at each rate | Most committed a second | CPU there | Steal, % |
| --- | --- | --- | --- | --- |
| `$B --http --rate 60000,90000,120000,150000 --seconds 3` | 13, 50, 946, 2,785 | 104,300 | 0.25 | 0.1 |
| `$B --mix hot --rate 50000,100000,150000,200000,250000 --seconds 3` | 3.4, 4.7, 13, infinite, infinite | 178,500, with 429s | 0.023 | 0 |
| `$B --no-pinning --rate 60000,120000 --seconds 4`, at `d12faf4` | 24, 62 | | | 11, 12 |
| The same, repeated | 17, 30 | | | 0.3, 0.8 |

## Against PostgreSQL

PostgreSQL 15 ran on the same machine just before Twinrun, with a million accounts, fsync, one synchronous
standby and 8 GB of buffers. A transfer was one stored procedure, which inserts its ID and updates both rows.
`pgbench -M prepared` ran it for 3 s, in a closed loop, which flatters its p99. Its servers used 0.53 to 0.56 s of CPU per 1,000.

    $B --mix transfer --keys uniform|zipf --rate 120000,180000,240000,300000,360000,420000 --seconds 3

| Keys | PostgreSQL: transfers a second, and p99 | Twinrun's p99 at 120,000, 180,000 and 240,000 | Its most, with 429s | Its CPU at 180,000 | Steal, % |
| --- | --- | --- | --- | --- | --- |
| Zipf 0.99 | 12 clients: 5,560, 11. 16 clients: 5,880, 19 | 9.2, 12, 26 | 295,000 | 0.12 | Up to 0.5, and 2.5 past the peak |
| Uniform | 128 clients: 22,200, 17. 192 clients: 23,200, 26 | 21, 28, 52 | 278,700 | 0.12 | About 5 for both |
| Uniform, at `d12faf4` | 128 clients: 27,200, 14. 256 clients: 27,000, 27 | 9.5, 12, 19 | 310,400 | | Up to 0.5 |

## Faults

    $B --scenario NAME --rate 120000

That is 80% of the median highest rate above, where the scenarios ask for 70%. [Benchmarking](../../docs/internals/benchmark.md#scenarios) lists the
requirements. "Worst second" is the highest one-second p99. Steal was at most 0.3%, CPU was 0.18 to 0.21 outside `overload`, and
there were no client errors but those listed. [Deployment](#the-soak) has the hour of `soak`, which quarantined nobody.

| Scenario | Met | Missed |
| --- | --- | --- |
| `worker-paused` | Worst second 13, p99.9 13 | |
| `worker-stalling` | Worst second 12, p99.9 13 | |
| `worker-killed` | Worst second 12, p99.9 12 | |
| `keeper-paused` | Its shards back in 175, longest wait 248 | Other shards' worst second 36 |
| `keeper-killed` | Its shards back in 77, longest wait 115 | Other shards' worst second 24 |
| `keeper-cut` | Its shards back in 176, longest wait 245, other shards' worst second 16 | |
| `keeper-cut`, a second run | Its shards back in 171, longest wait 235 | Other shards' worst second 23 |
| `worker-corrupt` | Last work at 21, quarantined everywhere at 17, 0.007% extra executions | |
| `worker-corrupt --copies 2` | Last work at 25, quarantined everywhere at 20, 0.008% extra executions | |
| `worker-rarely-corrupt` | Quarantined after 2 divergences | |
| `nondeterministic` | All three reported with their call, nobody quarantined, worst second 12 | |
| `payout-storm` | 7,147 retries in flight at the failover, none paid twice. Worst second 1,778 | |
| `request-hangs` | `handler_failed` after 10.7 s. Worst second 32 | |
| `request-aborts` | `handler_failed` after 0.7 s. Worst second 15, maximum 1,212 | |
| `request-eats-memory` | `handler_failed` after 5.1 s. Worst second 14 | |

These are further runs of the keeper scenarios. Their shards were back within 211, no account waited over 340, and there was no error.
Cells give the other shards' worst second, which must be within 20.

| Commit and rate | `keeper-paused` | `keeper-killed` | `keeper-cut` | Steal, % |
| --- | --- | --- | --- | --- |
| ‡, 126,000, twice | **40**, **30** | 19, **38** | 19.6, **33** | Up to 0.3 |
| `a0d4d65`, 120,000 | **86** | **114** | **69** | 12, 16, 7. Every second before the faults was over 20 too |

At 126,000 ‡, which is 70% of that machine's highest rate, `worker-paused`, `worker-stalling`, `worker-killed`, `worker-corrupt` with 2 and
3 copies, and `request-hangs` met every requirement, with up to 0.8% steal. `nondeterministic` **missed** one: its first second had a p99 of 25.

`overload` offers three times the peak that it has just measured. In each run, every error was a 429.

| Peak a second | Committed in the flood | p99 of a 429 | Memory once queues were full (and in all) | p99 recovered in |
| --- | --- | --- | --- | --- |
| 243,800 | 96% | 47 | +4% (+15%) | 3 s: **missed**. The seconds after the flood had infinite, 14 and 50 |
| 291,100 | 91% | 17 | +9% (+11%) | 1 s |
| 239,500 ‡ | 98% | 42 | +6% (+23%) | 1 s |
| 265,500 ‡ | 80%: **missed** | 54 | +2% (+5%) | 3 s: **missed**. They had infinite, 14 and 65 |

## What redundancy costs

    $B --copies 2|3 --rate 120000 --seconds 6

| Copies | p50 / p99 | CPU | Steal, % |
| --- | --- | --- | --- |
| 2 | 12 / 27 | 0.187 | 7.5 |
| 3 | 19 / 49 | 0.186 | 10 |
| 2, in `worker-corrupt` above | 6.5 / 11 | 0.190 | 0 |
| 3, likewise | 7.3 / 12 | 0.202 | 0 |

Without steal, the third copy adds 7% to the CPU. The handlers themselves are a small part of it. This times one copy on one
core, from a decoded dispatch to an attested report (at `d12faf4`, with no steal):

    cargo run --release -p twinrun-ledger --example copy_cost

| `deposit` | `transfer` | `authorize`, with its prelude | `payout` | `deposit` on 10 KB of state | A clock call | A random call |
| --- | --- | --- | --- | --- | --- | --- |
| 1.0 µs | 1.5 µs | 4.9 µs | 4.6 µs | 12 µs | 4 ns | 7 ns |

Counting a credit or a withdrawal as a `deposit`, one copy of an average `halvard` invocation is about 3.3 µs. The
whole host spends 58 times that with 2 copies, and 61 times with 3.

## An idle cluster

This is all the processes of `twinrun dev --dir D`, with its 15 workers and no steal. RSS counts shared pages in each
process, and PSS counts them once.

| Seconds after the start | Share of a core | PSS | Summed RSS |
| --- | --- | --- | --- |
| 10 to 20 | 4.5% | 276 MB | 497 MB |
| 40 to 50 | 4.8% | 278 MB | 499 MB |

## Single calls

    twinrun bench timings --workers 12 --samples 100 --copies 2|3

Each cell is p50 / p99, on an idle cluster with no steal. The command line's figures include starting a process and
connecting, and come from 20 calls. With 3 copies, a handler with 5 runtime calls took 0.95 / 1.39, and one with 500 took 0.95 / 1.35.

| State | Call | 3 copies: Rust | HTTP | Command line | 2 copies: Rust | HTTP | Command line |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 B | `deposit` | 1.0 / 1.4 | 1.0 / 1.7 | 9.6 / 11 | 1.1 / 2.1 | 1.2 / 1.7 | 11 / 12 |
| 100 B | `withdraw` | 0.8 / 1.1 | 1.0 / 1.3 | 8.4 / 11 | 0.9 / 1.3 | 1.0 / 1.5 | 9.4 / 11 |
| 100 B | `transfer` | 1.8 / 2.2 | 1.8 / 2.4 | 9.8 / 11 | 1.9 / 2.3 | 1.9 / 2.4 | 11 / 13 |
| 100 B | `split` | 1.8 / 2.3 | 2.0 / 2.6 | 9.5 / 12 | 2.0 / 2.6 | 2.3 / 2.8 | 12 / 13 |
| 100 B | `authorize` | 3.4 / 3.8 | 3.5 / 4.1 | 12 / 14 | 3.9 / 4.3 | 4.1 / 4.5 | 13 / 15 |
| 100 B | `payout` | 1.0 / 1.4 | 1.2 / 1.7 | 8.9 / 11 | 1.1 / 1.5 | 1.1 / 1.6 | 9.7 / 11 |
| 100 B | `payout_now` | 4.4 / 5.1 | 4.6 / 5.8 | 12 / 14 | 4.6 / 5.4 | 4.8 / 5.3 | 13 / 16 |
| 100 B | read | 0.5 / 0.7 | 0.7 / 0.8 | 9.1 / 12 | 0.6 / 0.8 | 0.7 / 0.9 | 9.9 / 11 |
| 10 KB | `deposit` | 1.0 / 1.6 | 1.2 / 2.0 | 8.4 / 11 | 1.0 / 1.7 | 1.3 / 2.1 | 11 / 12 |
| 10 KB | `withdraw` | 0.9 / 1.5 | 1.2 / 1.9 | 9.6 / 12 | 1.0 / 1.7 | 1.2 / 1.7 | 11 / 12 |
| 10 KB | `transfer` | 1.9 / 2.5 | 2.0 / 2.7 | 11 / 13 | 2.0 / 3.0 | 2.2 / 3.1 | 11 / 14 |
| 10 KB | `split` | 2.5 / 3.3 | 2.7 / 4.2 | 11 / 13 | 2.8 / 3.7 | 2.6 / 3.4 | 12 / 13 |
| 10 KB | `authorize` | 3.7 / 4.5 | 3.7 / 4.4 | 11 / 12 | 3.8 / 4.7 | 4.0 / 4.8 | 13 / 16 |
| 10 KB | `payout` | 1.3 / 2.0 | 1.3 / 2.3 | 9.2 / 10 | 1.2 / 2.0 | 1.3 / 2.5 | 9.8 / 11 |
| 10 KB | `payout_now` | 4.5 / 5.3 | 4.7 / 5.4 | 12 / 16 | 4.7 / 5.4 | 5.1 / 5.8 | 14 / 16 |
| 10 KB | read | 0.5 / 0.9 | 0.8 / 1.0 | 9.6 / 12 | 0.6 / 0.8 | 0.8 / 1.0 | 9.3 / 10 |
| 1 MiB | `deposit` | 11 / 15 | 11 / 17 | 21 / 24 | 11 / 18 | 12 / 13 | 20 / 22 |
| 1 MiB | `withdraw` | 12 / 15 | 12 / 16 | 20 / 24 | 11 / 14 | 11 / 13 | 20 / 21 |
| 1 MiB | `transfer` | 12 / 13 | 12 / 17 | 22 / 25 | 12 / 14 | 12 / 14 | 21 / 23 |
| 1 MiB | `split` | 13 / 17 | 12 / 16 | 23 / 26 | 12 / 14 | 12 / 14 | 20 / 23 |
| 1 MiB | `authorize` | 15 / 17 | 15 / 18 | 24 / 26 | 14 / 16 | 14 / 17 | 21 / 26 |
| 1 MiB | `payout` | 19 / 30 | 17 / 24 | 23 / 24 | 14 / 26 | 16 / 22 | 22 / 25 |
| 1 MiB | `payout_now` | 20 / 23 | 20 / 23 | 29 / 32 | 18 / 22 | 17 / 21 | 26 / 29 |
| 1 MiB | read | 2.5 / 4.0 | 4.5 / 6.2 | 14 / 17 | 2.1 / 2.9 | 4.6 / 6.8 | 13 / 17 |

## On separate machines

Except in the last section, the machines were virtual, on one network. Each machine's traffic went through a tunnel, which is
one thread on its own cores and is full at 20,000 to 30,000 packets a second. That makes packets slow and costly. Processors
differed by up to a factor of two, and keepers had 8 cores. Each figure is one run of
[`twinrun bench`](../../docs/internals/benchmark.md#from-several-machines) with 3 copies, and each run below passed its audit. Round trips are ICMP
echoes between keepers during the run. Clusters of 2,000 workers have run only in the [simulator](../../docs/internals/testing.md).

### 600 worker machines

The load was `halvard` at 120,000 a second on 40 million accounts, from five generators. There were 18 keepers with 18 shards,
18 lanes and `--turn-us 1000`, and 600 workers on a one-core machine each. A worker's `risk` was on another worker's machine.
Workers pinged their peers every 12 s to keep the tunnels open. The build was 3f7b3d7, which has no forwarding, with one more log
line a second.

In the second run one worker was paused for 10 s while another corrupted every write. Then a keeper lost power for 5 s.

| Measure | No fault, 30 s | With the faults, 50 s |
| --- | --- | --- |
| Committed a second, and errors | 119,500, none | 119,500, none |
| p50 and p99, ms | 29 and 77 | 30 and 92 |
| Longest wait, ms | 419 | 569 |
| Round trip: median and p99, ms | 2.7 and 16 | 2.7 and 27 |
| Executions beyond 3 for each handler | 0.33% | 0.58% in the worst 10 s, with 18 retries |
| From the fault command until every keeper had saved the quarantine | | 0.30 s |
| From the keeper's restart until it was healthy | | 5.6 s |

**A p99 of 20 ms is missed** by every handler. The network's own p99 is about that.

| Handler | Round trips | At 2.7 ms each | p99 with no fault, ms | With the faults |
| --- | --- | --- | --- | --- |
| read | 2 | 5 | 26 | 30 |
| `deposit` | 3 | 8 | 52 | 65 |
| `withdraw` | 3 | 8 | 38 | 44 |
| `payout` | 3 | 8 | 38 | 43 |
| `transfer` | 6 | 16 | 77 | 93 |
| `authorize` | 7 | 19 | 87 | 103 |

| The cluster's size | Figure |
| --- | --- |
| 600 workers started at once, until every keeper had them all | 1.5 s, and 6 to 10 saved views |
| A keeper's machine in the 6 s around that | 0.5 to 0.85 of a core |
| The same when idle afterwards | 0.2 to 0.5 of a core, of which about 0.15 is the tunnel and the sampling |
| A keeper under load | 2.5 to 3.4 cores, 4,000 open files, 1.7 GB of memory and 2.2 GB of files |
| Workers that got work | 300 to 460, of which the busiest of 20 sampled used a quarter of its core |
| Funding the accounts | 57 s |

### Shapes and forwarding

This is the same load for 15 s on 2 million accounts, with 54 workers on 18 machines and four generators, at 0a907f1.

| Keepers and shards | Lanes | `--turn-us` | p50 and p99 with forwarding, ms | Without |
| --- | --- | --- | --- | --- |
| 12 | 4 | 500 | 37 and 70 | |
| 12 | 12 | 1,000 | 35 and 68 | 37 and 76 |
| 18 | 18 | 1,000 | 39 and 84 | 39 and 96 |
| 18 | 18 | 400 | 40 and 91 | 42, and 4% refused |

Forwarding saves a quarter of a transfer's round trips, but only a tenth of p99 here. It sent 5 to 20% more packets, and
in the second row the median round trip grew from 3.5 to 4.5 ms.

With more workers it did harm. These runs have the keepers and load of the 600 machines, but the 600 workers share 20.
Extra executions are higher for that.

| Build | Faults | p50 and p99, ms | Refused | Median round trip, ms | Extra executions |
| --- | --- | --- | --- | --- | --- |
| 3f7b3d7 | none | 43 and 99 | 0 | 3.8 | 1.7% |
| 7ddffc3, forwarding | none | 48 and 148 | 0.3% | 6.5 | 2.6% |
| 7ddffc3, forwarding | the same three | 42 and 106 | 0.1% | 5.6 | 1.1% |
| 7ddffc3 | none | 41 and 87 | 0 | 4.2 | 0.8% |

The first two rows came straight after funding, and the others later. In the third, the corrupt worker diverged only when
the keeper lost power, 15 s after the fault command, and was then quarantined. It seems to have had no work until then.

### The peak

There are 24 keepers with 24 shards, 24 lanes and `--turn-us 2000`, 54 workers on 18 machines, and 14 generators. The load is
`halvard` for 8 s on a million accounts, with **the house share at 2%**. This and the next two sections use c28c749 with
the changes in dd1d8f4 and 1598675. That build forwards by default, and the setting was recorded only for this table.

| Offered a second | `--forward` | Committed | p50, ms | Median round trip, ms | Leading lane's CPU: median and most |
| --- | --- | --- | --- | --- | --- |
| 300,000 | false | all but 0.2% | 65 | 5.1 | 0.59 and 0.75 |
| 400,000 | false | 392,000 | | 4.8 | 0.71 and 0.88 |
| 500,000 | false | 435,000 | 91 | 5.6 | 0.76 and 0.89 |
| 500,000 | true | 333,000 | 97 | 9.0 | 0.70 and 0.86 |

**The goal of 1,200,000 is missed.** Without forwarding, the limit is the one thread that leads each shard: only some leaders
refused work, and the busiest were nearly full. A second leading lane on each keeper committed less, because
the round trip then grew to over 20 ms. The goal would take about 70 keepers, and the largest cluster that was measured had 24.
The most popular ordinary account gets another 6% of the credits, which at the goal is more than one lane commits.

### Growth

This is the default shape of 12 shards and 4 lanes, except that 24 keepers have 24 shards. The figure is what was committed a second,
with `--keys uniform` on 300,000 accounts for 5 s, when 75,000 deposits or 28,000 transfers were offered for each
keeper. The excess was refused. The larger clusters first ran a light load for 18 to 54 s, so that leaders could spread.

| Keepers | `deposit` | Share of linear | `transfer` | Share of linear |
| --- | --- | --- | --- | --- |
| 3 | 140,000 | | 35,600 | |
| 6 | 426,000 | 152% | 105,000 | 147% |
| 12 | 642,000 | 115% | 207,000 | 145% |
| 24 | 1,350,000 | 120% | 291,000 | 102% |

The first row is low because those keepers' tunnels were full, with round trips of 50 to 100 ms. Against the second row, 24
keepers reach 79% and 69% of linear. In the last two rows some keepers led nothing, and others two shards.

### A slow network

With 20 ms added to every round trip, three keepers with 3 shards, 3 lanes and `--turn-us 2000` committed 35,000 a second of
`halvard` with no error, at a p50 of 125 ms and a p99 of 181. Offered 100,000, they committed 64,700. The house share was 2%.

### Faults and membership

The build was 3e10659 with the change in 0e36813. There are 3 to 6 keepers in three zones, with 2 lanes and 12 shards in all, and 12 workers on three
machines. The load is `halvard` at 10,000 a second on 100,000 accounts. Each row is one run, with the load
lasting throughout. None lost an acknowledged write or left an effect unknown.

| Events | Errors | p50 and p99, ms | Longest wait |
| --- | --- | --- | --- |
| Three keepers are added to three. All six and then all 12 workers are restarted in turn with SIGTERM. The three are drained in 32 s, and removed | 0 | 20 and 44 | 0.33 s |
| One zone of three, with its workers, is cut off for 13 s. A keeper of six loses power for 5 s. Another is destroyed: a new one is added, and the dead one is drained in 8 s and removed | 0 | 19 and 35 | 0.53 s |
| All three keepers lose power for 3 to 4 s | 370, all refused as overload | 20 and 4,900 | 5.5 s |

At 6fab9a9, draining three keepers of six at once on an idle cluster with 48 shards took 54 s.

### The soak

`twinrun bench --scenario soak --rate 3000 --seed 1` ran at 0a907f1, with its whole cluster on one machine of 8 cores. That rate is
70% of what held p99 within 20 ms there. For 4 s of each minute it offered 119,000 a second.

| In one hour | Figure |
| --- | --- |
| Pauses, and skewed clocks | 485 and 235 |
| Machines quarantined, and divergences | none |
| Committed | 20 million |
| Refused as overload | 19.6 million |
| Answered as unavailable, and resolved by their IDs | 396,000 |
| Longest wait | 4.3 s |
| The keepers' memory at its peak, and their files at the end | 4.0 and 7.4 GB |

A run of 45 minutes with the build of [the peak](#the-peak) also quarantined nobody, and passed its audit.

### On one host

This uses `twinrun dev`, with 3 keepers of 9 lanes, on one virtual machine with 32 cores and one disk.

300 more workers were started at the same instant beside 6, each with `--machine` and `--listen 127.0.0.1:0`.
Ranges are over three runs and the three keepers.

| Measure | Figure |
| --- | --- |
| From their start until all had joined | 1.4 to 1.8 s |
| A keeper's CPU time for that | 1.3 to 1.8 s |
| A keeper's sockets before, and after | 330, and 800 to 860 |
| An idle keeper afterwards | 0.03 of a core |
| `halvard` at 20,000 a second on 100,000 accounts, for 10 s (one run) | p50 7.9 ms, p99 14 ms, no error, audit passed |
| From SIGTERM until all 300 had stopped (one run) | 1.1 s |

[Targets](#targets) has the time that a keeper needs after a restart, and after losing its disk.

## Backup

`drill.sh` is in `crates/backup`.

These are from one run of `drill.sh twinrun 40000000 5000 55`, which needs 28 GB of disk. The machine
had 32 cores and one disk for all nodes, the backup's files were cached, and other work kept its load
average between 60 and 165. Whether p99 stays within 20 ms during a backup on a quiet machine has not
been measured.

| Step | Figure |
| --- | --- |
| Backup of 40 million accounts and as many IDs, under 5,000 transfers a second | 66 s, 5.3 GB, at the first cut |
| Transfers' p50 and p99 before it | 79 and 251 ms, no errors |
| And during it | 97 and 299 ms, no errors |
| `--verify` | 2.2 s |
| Export of the backup | 38 s |
| Restore of three keepers, one after the other | 131 s |
| From their start until the cluster is ready | 12 s |
| Export of the restored cluster, at `--rate 1000` | 69 s |

In the backup, the balances came to 39,999,999,999,998,569,726 and 280 sends in flight held 1,430,274.
That is exactly the 4 × 10¹⁹ that was deposited, and so were the restored cluster's balances.

## Storage

Runs A, B and C are the commands in [Storage](../../docs/internals/storage.md).

Each is one run of a build without LTO, on a virtual machine with 32 AMD EPYC cores and ext4. They are from commit `231a6b2`,
with the machine to themselves. Unlike a keeper, the example does
not touch its memory ahead of time, which lengthens its tails.

| Measure | Run | Figure |
| --- | --- | --- |
| Memory and disk for each state row | A | 98 and 31 bytes |
| Opening 40 million state rows, files cached | B | 0.6 s |
| State get and put, without `Store::warm` | B | 1.2 µs |
| State get and put | C | 0.46 µs |
| Book put and delete | C | 0.29 µs |
| CPU on request threads (the generator included), and in the background | C | 0.7 and 0.4 cores |
| Written to disk, with blanks for a log that is still growing | C | 173 MB/s |
| Log write to durable: p50, p99, p99.9 | C | 0.3, 9 and 39 ms |
| A call to `checkpoint`: median, worst | C | 0.1 and 12 ms |

## Lookups

Before release 0.2, a lookup over plain HTTP on loopback took 14 to 20 µs of CPU, three fifths of it in the kernel, and one thread made
21,000 to 33,000 a second. That is 3 runs of 500,000 of the `lookups` example, on a 32-core machine that was overloaded with other work.
