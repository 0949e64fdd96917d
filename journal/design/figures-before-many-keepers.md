# The figures before many keepers

This was the manual's page on performance at commit `4933d36a`. It keeps the runs that the manual now only sums up.

A whole cluster on one 32-core host commits **210,000 invocations a second with a p99 of 19 ms**, on a million accounts, in one run of 4 s. Another run had 26 ms there. At most it commits about 320,000.
On [40 million accounts](#forty-million-accounts-on-one-host) it kept up with 180,000 a second for 5 minutes, but with a p99 of 81 ms, which misses the goal of 20.

Every run used default settings and, unless it names another, the `halvard` mix, with 3 copies, 3 replicas, fsync and TLS, and passed its audit. Times are in ms.
A refused call counts as infinitely slow. [Benchmarking](../../docs/internals/benchmark.md) has the method.

## One host

A virtual machine with 32 cores ran 3 keepers, 12 workers, the mocks and the generator. Rates are in thousands a second.
Commit `49fd30b6` took turns with release 0.5 for three rounds, with a new seed for each round. A run does not count if other tenants took over 3% of the processor time.
**Only the third round counts**, so this table is too little to show a gain. In the other two, the new build's p99 at 210 was 43 and 26.

    cargo build --release
    twinrun bench --workers 12 --accounts 1000000 --seconds 4 --rate RATES

| Offered | p50, p99 | Release 0.5 | Processor time for each invocation, in µs | Release 0.5 |
| --- | --- | --- | --- | --- |
| 150 | 7.8, 14 | 8.1, 18 | 119 | 105 |
| 180 | 8.3, 18 | 9.0, 18 | 108 | 97 |
| 210 | 9.5, 19 | 11, 23 | 98 | 91 |
| 240 | 12, 24 | 15, 240 | 91 | 85 |
| 270 | 20, 45 | 16, 191 | 87 | 79 |
| 300 | 25, infinite | 21, infinite | 87 | 78 |

A second comparison, of commit `d296b92f`, had four rounds, in which one run of the new build counts and none of release 0.5.
**That run missed 20 ms at every rate.** Its p99 was 22, 28, 26, 41 and 29 from 150 to 270, and it refused nothing.

In the table's runs both builds committed 286 of 300. Processor time includes polling. The new build also deals out cores better among the processes of a local cluster, and a cluster on your own machines does not gain from that.

The same commit ran each of these once, on a million accounts, for 3 or 4 s at each rate.

| Measure | Result |
| --- | --- |
| Offered 330 to 480 | It committed 306 to 323 and refused the rest. From 360 on, the calls that it took had a p99 of 434 to 473 |
| With `--mix atomic-shared`: the p99 at 90, 120 and 150 | 13, 15 and 23 |
| With `--mix atomic`: the p99 at 60 | 28 |
| With five keepers and `--replicas 5`: the p99 at 120 and 180 | 31 and 95. It committed at most 194 |
| With `--http --batches`: the p99 at 180 and 210 | 48 and 85. In the second comparison, one run each had 47 at 180 against 26 for release 0.5, and 48 at 210, where release 0.5 refused calls |

The next figures are older. Commit `cb8bad51` took turns with release 0.4 for three rounds, for 2 or 3 s at each rate, on 100,000 to a million accounts. Other tenants took under 1%.

| Measure | `cb8bad51` | Release 0.4 |
| --- | --- | --- |
| Most committed with `--mix transfer --keys zipf` | 355, 351, 362 | 260, 270, 265 |
| With `--http`, one call a request: the p99 at 90, and at 120 | 15, 16, 14; and 22, 24, 17 | |
| With an `--archive` on the same disk: the p99 at 180, and at 210 | 19, 25, 20; and 28, 22, 24 | |
| With 1% of calls traced (`--sampled 0.01`): the same | 17, 18, 17; and 20, 19, 22 | |
| With 200 workers and 6 keepers: the p99 at 20 | 15, 10, 10 | |
| Beside 16 busy loops: the p99 at 60 | 12, 11, 12 | 107, 69, 52 |
| With `--handler-us 1000`: the p50 at 5 | 7.1, 6.0, 6.3 | 11, 11, 10 |
| The p99 there | 22, 29, 33 | 22, 23, 22 |
| The p99 at 2.4 | 10, 30, 22 | 14, 14, 14 |
| With `--mix atomic`: most committed of 180 | 80, 98, 90 | |
| With `--mix atomic-hot-payer`: the p99 at 30, and most committed of 90 | 39, 36, 30; and 37, 36, 38 | |

[The journal](where-the-time-goes.md#one-host-before-release-07) has every run of `49fd30b6`, and shows where the time goes.

### Forty million accounts on one host

Commit `49fd30b6` was offered 180,000 a second for 5 minutes, once. Its keys were dated, and keys and history were kept for 60 s, which is not the default.
It committed 179,300 a second, with a p50 of 12, a p99 of 81 and a longest wait of 546. It refused 11,755 calls, or 0.02%, all within half a minute.
The three keepers took up to 16.5 GB of memory, and ended with 41 GB on the disk. Other tenants took 3.0% of the processor time, which is just at the limit for a run that counts.

A p99 within 20 ms at this size has been shown only at 120,000 a second. Commit `10cfdfde` had 18.4 there, in one run of 5 minutes on a quiet host, and refused nothing.

### Faults

Each [scenario](../../docs/internals/benchmark.md#scenarios) ran once, at 120,000 a second on a million accounts with `--warm-up 60`, just after commit `81fd8800`. None had an error.

| Fault | The longest wait | The worst one-second p99, apart from a keeper's failover |
| --- | --- | --- |
| A keeper is killed, paused or cut off | 101, 201, 187 | 45, 27, 33 |
| A worker is killed, paused or corrupt | | 35, 19, 17 |

Commit `49fd30b6` ran `keeper-killed` once at the same rate, with 1 s of warm-up. The keeper's shards served again after 18 ms, the longest wait was 51, and no call failed.
Its worst one-second p99 was 33, so it too missed the scenario's 20.

### Queries, listings and exports

These tables are of an earlier build, in which a listing scanned every entity. A listing now reads an ordered table of names, and these runs have not been repeated with it.

| On 100,000 accounts, in ms | Rust | HTTP | Python | TypeScript | Command line |
| --- | --- | --- | --- | --- | --- |
| One query | 1.2 to 2.2 | 3.3 to 4.5 | 3.6 to 3.8 | 4.1 to 5.2 | 28 to 30 |
| List 111 names by a prefix | 11 to 14 | 13 to 15 | 12 to 20 | 32 to 35 | 36 to 37 |
| List all | 49 to 61 | 64 to 71 | 81 to 93 | 190 to 271 | 88 to 111 |
| Export all | 91 to 120 | 155 to 193 | 882 to 971 | 332 to 424 | 153 to 159 |

| On 10 million | Rust | HTTP | Python | TypeScript | Command line |
| --- | --- | --- | --- | --- | --- |
| One query | Not measured | 2.7 ms | Not measured | Not measured | 22 ms |
| List 111 names by a prefix | 0.9 s | 0.7 s | 1.3 s | 1.3 s | 0.7 s |
| List all | 14 s | 12 s | 26 s | 28 s | 28 s |
| Export all | 7 s | 14 s | Not measured | 31 s | 11 s |

These are wall times of a release build without LTO. `twinrun dev` ran 3 keepers and 6 workers with their data in `/dev/shm`, and each account had one deposit.
The cluster and the caller shared four cores of **a heavily loaded host** (a load average of 120 to 165 on 32 cores), so take them as rough upper bounds.
The first table has the range of three runs. The second has single runs, and its listings and exports ran just after a restart.
A query's time is the mean of 200 in turn. Pages were as large as allowed, and the HTTP caller did not parse them. Each count was checked.

### Deletions

| One deletion, in ms | Rust | HTTP | Python | TypeScript | Command line | Erasing 750 of them from all files |
| --- | --- | --- | --- | --- | --- | --- |
| On 100,000 accounts | 2.8 to 3.3 | 5.1 to 6.4 | 5.2 to 6.7 | 6.7 to 9.8 | 23 to 26 | 2 s |
| On 10 million | 2.8 to 3.0 | 5.0 to 7.2 | 6.2 to 8.2 | 6.6 to 8.0 | 25 to 26 | Between 45 and 60 s |

The setup was the same, with the cluster and the command in a debug build, on **a heavily loaded host** (a load average of about 150). Each range is of three medians,
each of 50 deletions in turn. The [erasure](../../docs/guide/deletion.md#when-the-data-is-gone) ran once in each case, with no other load on the cluster.

## Separate machines

Keepers had 8 virtual cores each, and 4 generators 4. The hosts had other tenants, which took up to 2.3 of a keeper's cores, and the network was a tunnel with a round trip of 2 ms or more.

    testing/on-machines $HOSTS --me $(hostname) --seconds 300 load NAME --rate 120000

The *floor* is a program that sends the same messages, makes the same syncs and computes the same hashes, with no other logic. Its p99 was over 65 ms around each of these single runs, which is too noisy to judge latency by.
The first two ran a build close to commit `96e86af2`, with 16 codegen units and no recorded profile, and the third ran release 0.6. Each was offered 120,000 a second.

| Cluster | Committed | Calls refused or unanswered | p50, p99 | The floor's |
| --- | --- | --- | --- | --- |
| 3 keepers, 24 workers with 2 cores, a million accounts, 12 s | 117,900 | 1.2% | 73, infinite | 33, 88 |
| 12 keepers, 600 workers on 24 machines with 4 cores, 40 million accounts, 5 minutes | 119,400 | 0.13% | 40, 167 | 36, 90 |
| The same, with the 600 workers on 484 machines with one core | 119,400 | 0.10% | 25, 196 | 25 to 33, 99 to 126 |

The second run had a paused worker, a corrupt one and a keeper's loss of power. Another keeper's machine stalled by itself during that outage.
The third had no planned fault, and all its errors were one generator's, within 20 s.
The journal shows [where its time went](where-the-time-goes.md), and has [the other runs](runs-on-many-machines.md).

## Not measured

600 separate worker machines, large states, and other systems side by side. No run has shown [a steady state](runs-on-many-machines.md#long-runs-on-one-host) at 60,000 a second.
The journal has the figures of releases [0.1](release-figures.md), [0.2](release-0.2-figures.md) and [0.3](release-0.3-machines.md).
