# Long runs: an hour, cards, and 30 million entities

Each run had three keepers and six workers on 10 of a host's 32 cores. Other work kept the host's load at 50 to 260 and shared its disk, so **the sizes mean more than the times.**
Each figure is of one run. The build was a release build of `938f79ad` unless it says otherwise. A script sampled each process every 4 s.

They found two faults, both now fixed: [spare files piled up](../bugs/keepers/spare-files-pile-up.md), and a cache that evicted [passed the budget](cold-rows.md#one-budget) by 18%.

## An hour

    TWINRUN_ARCHIVE_BASE_EVERY=60s twinrun dev --dir D --workers 6 --archive A
    twinrun retention --keep-keys 2m --keep-history-on-disk 1m --keep-history 3m --keep-archive 1m
    twinrun bench fund --accounts 1000000
    twinrun bench --accounts 1000000 --opening assume --dated-keys --rate 60000 --seconds 3600 --part 0/1 ...

A trial of 50 s had no error, so we kept 60,000. That was too much for these cores once the host was full. The hour committed 56,552 a second, and 5.4% of the calls failed, nearly all with 429.
The p99 was 643 ms in the first quarter and infinite in the others, so it shows nothing. Workers' time for a commit rose and fell with the keepers', and with the time that other tenants took.

| From minutes 30 to 45, to minutes 45 to 60 | Memory | Disk | Open files |
| --- | --- | --- | --- |
| The keepers | +10.6, +5.2 and 0.0% | -6.1, -1.6 and +2.4% | -6.0, -3.4 and +0.9% |
| The workers | +9 to +18% | | +6 to +16% |
| The archive | | +2.1%, at 9.6 GB | |

So the goal of 2% is missed. Disks and files had no trend after minute 16, and moved with the pile of spares. Keepers' memory went from about 1.3 GB at minute 5 to 1.56 to 1.86 GB.
It was flat between steps of 17 to 159 MiB, which often came on two keepers at once, and one keeper had no step in its last 29 minutes. That fits [a size that is the highest so far](../bugs/keepers/memory-creeps.md), but no heap profile was taken.
Workers went from about 100 MB to 150 to 200, and from 7 threads to between 10 and 23.

**The audit could not end, by our own mistake.** It repeats the calls in doubt after the load, and the keys of those 89,108 had expired. So we checked the rest. All 916,383 accounts that no such call named were exact.
The bank had 4,176,735 payouts. The replies account for all but 491, and each of those was a different call in doubt. A long run with short-lived keys needs a generator that resolves its doubts as it goes.

**With the fixes,** keepers with no LTO ran the same for 12 minutes at 30,000. They refused 0.1%, and the audit passed. From minutes 6 to 9 to minutes 9 to 12, their memory grew by 2.0 to 4.7%, their disks by 2.6 to 3.0%, and their files by -0.4 to 2.0%.

Two things were seen and left. After a change of leader, a keeper warned once that a sorted copy of history was missing, most likely as the old leader had just merged it. And `status` blamed dated keys for a disk that others were filling, although those keys had been level for 55 minutes.

## Cards

Both runs offered 20,000 a second on a million cards, with `--memory-mb 4096`, dated keys and a minute of history. Neither held that rate.

| Build | Time | Committed a second | Keepers' most memory, in MiB | Audit |
| --- | --- | --- | --- | --- |
| Release, on cores of its own | 547 s | 18,246 | 4,113 to 4,145, just as eviction began | Passed, with 5.7 million index entries |
| With the fixes and no LTO, on shared cores, with two keepers' files in memory | 20 minutes | About 10,100 | 3,316 to 3,572, after 10 minutes of eviction | Could not end, as keys were kept for 2 minutes |

The first refused more in its last minute, as its cache began to evict, and its keepers' time for a commit rose from about 120 to 205 µs. That is not traced, and needs a quiet host.

## 30 million entities and 10 million timers

Keepers with `--memory-mb 2048` got 20 million accounts, and 10 million calendars with a timer for next week. Keys and history expired within a minute. The load was 3,000 transfers a second, uniform over all accounts, with no error and clean audits.

| Step | Result |
| --- | --- |
| A kill and a restart, until it votes everywhere | 5.5 s just after the filling, and 3.6 and 4.9 s under load |
| A split | 3.3 s with a keeper away, and 0.5 s |
| A rebuild, with that load for most of it | 81 s for 2.9 GB |
| A backup | 28 s for 5.1 GB |
| A restore of all three keepers by one command | 124 s, in 4,559 MiB. The first start took 62 s, of which 57 were the workers' check of their build |
| An export of the restored cluster | Every entity and timer, and all the money |
| A keeper's disk | 0.9 GB for the accounts, and 2.2 GB with the calendars, besides its log and spares |

By the keepers' own count, with its allowance of a half for the allocator, the second 10 million accounts needed 2.7 bytes each, and a calendar with its timer 3.1. So a distant timer takes about 0.4 bytes.
