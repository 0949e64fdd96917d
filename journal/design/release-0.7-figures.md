# The measurements of release 0.7 on one host

**The problem.** Many of this release's goals had never been measured on a quiet host, and its headline rested on two rounds.

Each series had a fresh virtual machine with 32 cores, and builds from `cargo build --release`. Every run had default settings, a new seed and a real disk, and passed its audit.
Rates are in thousands a second, and times in ms. A list has one figure for each run. "Over" means that over 1% of the calls failed or were refused. `LOADS` stands for this, which passes unknown flags on to `twinrun bench`:

    testing/time-budget/loads.py target/release/twinrun

`WHOLE` stands for `--workers 12 --accounts 1000000`. The stolen share is what other tenants took, from `/proc/stat`, over a whole run and not for each step.

## Against release 0.5

    LOADS WHOLE --seconds 4 --rate 150000,180000,210000,240000,270000,300000,330000

Commit `1fe6e786`, with a fresh profile, took turns with release 0.5 for four rounds. Both had the same seed in each round. The new build's first round, in brackets, does not count.

| Offered | p99 of 0.5 | p99 of the new build | µs for a call in 0.5 | In the new build |
| --- | --- | --- | --- | --- |
| 150 | 18.7, 15.2, 17.2, 15.6 | (22.7), 61.7, 12.7, 12.0 | 111, 107, 107, 104 | (122), 120, 119, 115 |
| 180 | 18.9, 18.7, 18.3, 16.3 | (22.8), 14.3, 15.1, 13.0 | 102, 98, 99, 94 | (110), 107, 107, 102 |
| 210 | 22.4, 31.7, 28.8, 18.0 | (28.0), 18.6, 15.7, 14.6 | 96, 93, 94, 87 | (100), 100, 98, 95 |
| 240 | 49.7, 49.4, 49.7, 20.4 | (34.3), 19.3, 17.9, 16.3 | 91, 87, 86, 81 | (93), 90, 89, 88 |
| 270 | over, over, over, 71 | (over), 21.2, 20.7, 20.7 | 85, 84, 82, 80 | (89), 85, 86, 83 |
| 300 | over, over, over, 51 | (over), 29, 207, 22 | 81, 82, 79, 75 | (86), 81, 80, 79 |
| 330 | over in all | (over), over, over, 27 | 89, 80, 84, 74 | (93), 79, 87, 74 |
| Committed of 330 | 242, 277, 268, 316 | (245), 321, 290, 328 | | |
| Stolen, in % | 1.2, 2.0, 2.6, 0.1 | (5.4), 0.6, 0.4, 0.1 | | |

**The new build held 240 within 20 ms in each round that counts, against 180, 180, 180 and 210. The goal was twice the old rate, and is missed.**
Release 0.5 lost more to other tenants, and in the one round that was quiet for both, it missed 240 by only 0.4 ms.

The p99 of 62 at 150 was the generator's, which sent 51 ms late in that step. We do not know why. The 207 at 300 came with 12,436 refusals, and the counted rounds refused nothing below 300.

## 40 million accounts

    LOADS --workers 12 --accounts 40000000 --rate RATE --seconds 300 --kill nobody
    LOADS --workers 12 --accounts 40000000 --rate 120000 --seconds 75 --kill keeper-1 --kill-at 20 --restart-after 10

These are single runs of `1fe6e786`, with undated keys and all history kept. `--kill nobody` only has each second's p99 printed. No call failed in any of them.

| Offered | p50, p99 and p99.9 | Seconds with a p99 over 20 | The worst second | µs for a call | The keepers' memory and disk, in GB | Stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 150 for 5 minutes | 9.5, **63**, 196 | 106 of 300 | 803 | 129 | 17.3, 64.5 | 0.4% |
| 120 for 5 minutes | 7.5, **23**, 97 | 30 of 300 | 239 | 144 | 17.2, 58.2 | 0.0% |
| 120 for 75 s, with a keeper killed and restarted | 8.0, 68, 249 | 19 of 75 | 297 | 127 | 17.4, 33.8 | 0.0% |

We expected 150 to hold 20 ms, and **neither rate did.** Most slow seconds come in spells about 40 s apart, as [the disk's](slow-spells.md) do, but these runs did not sample the disk.

The second of the kill had a p99 of 40, and that of the restart 297. The longest wait was 381 ms. The keeper passed `/healthz` 12 s after its start, and the seconds in between had 15 to 61. A later spell had up to 160.

## Overload and HTTP batches

    LOADS WHOLE --seconds 4 --rate 1000000
    LOADS WHOLE --seconds 4 --http --batches --rate 150000,180000,210000,240000

These are of `1fe6e786`, with at most 0.3% stolen. Offered 1,000, it committed 386, 402 and 357, and refused the rest. The answered calls had a p99 of 67, 92 and 69, where the goal was 100.
That leaves out the first second. The generator did not keep up throughout: its own lag had a p99 of 156, 348 and 258.

| Batches | 150 | 180 | 210 | 240 |
| --- | --- | --- | --- | --- |
| p99 | 17.3, 18.3, 17.7 | 20.2, 19.1, 21.1 | 25, 27, 30 | 32, 33, 75 |

No batched call was refused. They held 150, 180 and 150 within 20 ms, which misses the goal of 90% of the Rust client's rate.

## Against release 0.5, earlier in the day

Commit `a361c340` took turns with release 0.5 for three rounds, on the same ladder. Only these figures of that series were kept.

| Offered | 150 | 180 | 210 | 240 | 270 | 300 |
| --- | --- | --- | --- | --- | --- | --- |
| p99 | 12.7, 12.8, 13.1 | 15.7, 15.7, 14.7 | 16.8, 17.3, 18.2 | 18.6, 19.97, 19.1 | 22.4, 25.5, 19.8 | 252, 231, 68 |

So it held 240, 240 and 270 within 20 ms. Release 0.5 held 150, 180 and 210, and its first round does not count, as over 3% was stolen. One warm-up at 270 refused 95,000 calls, and no split was logged.

## Against the first whole version

    twinrun bench WHOLE --seconds 4 --rate 60000,90000,120000,150000,180000,210000

Commits `c9d28a1` and `3e666b63` took turns, with at most 0.5% stolen. Each ran its own generator, and only the newer has a recorded profile.

| Offered | p99 of `c9d28a1` | It committed | p99 of `3e666b63`, which refused nothing |
| --- | --- | --- | --- |
| 60 | 39, 42, 47 | 60, 60, 60 | 10.8, 10.9, 10.9 |
| 90 | 73, 95, 26 | 89, 90, 90 | 11.1, 11.1, 11.4 |
| 120 | 2,458, 1,851, 1,679 | 101, 104, 105 | 12.1, 12.4, 12.6 |
| 150 | 6,881, 6,226, 7,307 | 94, 93, 104 | 11.8, 12.2, 12.6 |
| 180 | over | 84, 87, 90 | 14.1, 13.0, 15.0 |
| 210 | over | 84, 82, 82 | 15.2, 14.3, 15.8 |

## Shared data, indexes and atomic calls

    LOADS WHOLE --mix MIX --rate RATE --seconds 6        # 10 s for cards

These are of `938f79ad`, with at most 0.2% stolen. No call failed. The goal of each was a p99 of 20.

| Mix | Offered | p50 | p99 | Processor time for a call, in µs |
| --- | --- | --- | --- | --- |
| `atomic-shared` | 120 | 7.7, 7.5, 7.3 | 11.7, 11.3, 11.0 | 127, 125, 115 |
| `atomic` | 60 | 16, 13, 13 | **28, 23, 22** | 266, 258, 256 |
| `cards` | 60 | 47, 16, 14 | **352, 34, 34** | 384, 358, 347 |

The first run of `cards` is not traced. At 40, commit `1fe6e786` had a p99 of 16.3, 15.0 and 15.8, with nothing stolen.

Indexes were to cost `halvard` under 1%. The commits before and after them took turns for six rounds, with at most 0.7% stolen. Both were built with `RUSTC_WRAPPER=`, as the profile of that time fitted only the first.

    LOADS WHOLE --seconds 4 --rate 180000,240000

| | `3e1dbb52` | `9f93a90c`, with indexes |
| --- | --- | --- |
| µs for a call at 180 | 119, 121, 119, 118, 116, 119 | 121, 121, 120, 117, 114, 121 |
| At 240 | 102, 103, 101, 102, 99, 103 | 103, 104, 101, 101, 99, 102 |
| p99 at 180 | 19.5, 19.3, 17.8, 17.2, 16.1, 17.9 | 20.4, 18.6, 17.7, 15.9, 15.7, 19.2 |
| At 240 | 25, 31, over, 25, 21, 23 | 48, 31, 32, 23, 25, 29 |

The mean processor time differs by 0.3% at 180, and not at all at 240. It includes polling, which can hide a small cost. The cost of shared data was not measured in this way.

## TypeScript

    twinrun pack ledger/index.ts -o ledger-worker       # as in .ci/typescript
    LOADS WHOLE --app ledger-worker --seconds 4 --rate 10000,20000,40000,60000

Rust's ledger took turns with that of `938f79ad`, with at most 0.9% stolen. Commit `3e666b63`, which [wakes fewer threads](typescript-engine.md), ran on another machine, with a step at 30 too, and at most 1.6% stolen.
A cell has the p99s, or else what was committed, and then the workers' µs for a call.

| Offered | Rust | TypeScript, `938f79ad` | `3e666b63` |
| --- | --- | --- | --- |
| 10 | 5.8, 5.3, 5.5; 194, 178, 183 | 27, 17, 21; 2,099, 1,922, 1,931 | 7.3, 7.7, 6.8; 645, 634, 619 |
| 20 | 8.0, 8.1, 8.2; 108, 102, 100 | 88, 89, 169; 1,087, 960, 948 | 16, 15, 16; 458, 460, 447 |
| 30 | | | 118, over, 272; 495, 514, 494 |
| 40 | 10.3, 10.1, 10.2; 48, 47, 49 | committed 28, 29, 26; 779, 691, 774 | committed 36, 36, 37; 528, 512, 501 |
| 60 | 10.9, 10.7, 10.8; 40, 37, 36 | committed 29, 27, 28; 726, 769, 731 | committed 39, 35, 36; 522, 527, 520 |

**It holds 20 within 20 ms, and the goal was 60.** One run with `TWINRUN_THREADS=1` had a p99 of 14 at 20, but committed only 21 to 25 above that. In a profile of `938f79ad` at 25, `memmove` had 19% of all samples, and the interpreter's loop 7%.

## Five replicas

    LOADS --dev '--workers 12 --replicas 5' --accounts 1000000 --rate 120000 --seconds 16 --kill 'keeper-[03]|worker-[0369]'
    LOADS --dev '--workers 12 --replicas 5' --accounts 1000000 --rate 120000 --seconds 16 --kill 'keeper-[12]'
    LOADS WHOLE --keepers 5 --replicas 5 --seconds 4 --rate 120000,210000,300000        # and --replicas 3

These are of `938f79ad`, with at most 0.1% stolen. The goal was that no call fails or waits for over a second.

| Killed at once, at 120 | Failed calls | The longest wait | The worst second's p99 |
| --- | --- | --- | --- |
| A zone, with two keepers and four workers | 0, 0 | 169, 78 | 65, 37 |
| Two keepers of different zones | 0, 0 | 103, 116 | 58, 55 |

| Five keepers | p99 at 120 | At 210 | Committed of 300 |
| --- | --- | --- | --- |
| Five replicas | 24, 19, 20 | over, 53, 44 | 208, 161, 263 |
| Three | 14, 14, 13 | 30, 22, 17 | 197, 289, 299 |

Each round's best step gives five replicas 100%, 72% and 88% of three, where the goal was 70%. The steps are coarse, and three replicas had not reached their peak in the last round. At 300 alone, the second round has only 56%.

## A standby

    LOADS --dev '--workers 12' --standby --dated-keys --accounts 1000000 --rate 60000 --seconds 45

These are of `938f79ad`, with nothing stolen. The standby shared the host, and the archive was a folder. After the audit, every node was killed under a second load, which has no audit.

| | Two runs | Goal |
| --- | --- | --- |
| The cluster's p99 | 12.0, 12.9 | |
| The standby's lag in seconds, as it prints it each second: the median, and the most | 0.3 and 1.3, 0.3 and 1.4 | 5 |
| From the restored cut to the kill | 0.3, 0.4 s | |
| The restore of three keepers | 1.9, 2.0 s | |
| From the kill to the first commit of a dated key | 18.5, 19.0 s | 60 |

## 40 million accounts with keys that expire

    LOADS --workers 12 --accounts 40000000 --dated-keys --keep 60s --rate 180000 --seconds 150 --sample-every 3

One run of `938f79ad`, with 0.9% stolen, had a p50 of 11 and **a p99 of 111**. It refused 34,433 calls in seconds 32 to 35, during one of [the disk's slow spells](slow-spells.md). About half of its seconds had a p99 within 20 ms.
The keepers took 16.5 GB of memory, and 32.5 GB of disk.

## Large states

    twinrun bench timings --workers 12 --samples 50

These are single calls of the Rust client to an idle cluster of `938f79ad`, as p50/p99, in one run. No rate was measured with large states.

| State | `deposit` | `transfer` | A read |
| --- | --- | --- | --- |
| 100 bytes | 1.1/1.6 | 2.1/3.9 | 0.7/1.2 |
| 10 KB | 1.5/2.3 | 2.2/4.1 | 0.8/1.1 |
| 1 MiB | 17/24 | 17/20 | 2.6/3.4 |
