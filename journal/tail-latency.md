# The tail on one host

**The problem.** At `b559fb3` one 32-core host committed 120,000 invocations a second, with a p99 of 26 to
180 ms against a limit of 20. Even at 42,000 a second with no fault, the worst second was 68 ms. So most fault
scenarios missed their limits for reasons that had nothing to do with the fault.

The profile was flat, and [we had concluded](keeper-speed.md) that the cure was fewer instructions. It was
mostly not. Figures here are from the development machine, a virtual one whose host has other tenants, in
builds without LTO. **Most are single runs of 5 to 12 seconds**, and the same build's p99 varied threefold
between runs, so they show causes and not sizes. [Performance](../docs/performance.md) has the results.

## How the causes were found

A temporary build logged each turn of a lane over 3 ms, each sync over 4 ms, and the time that a sample of
invocations spent with their prelude, their crew and the log. Stalls of one length point at one cause. Three
small C programs then measured the machine itself:

| Probe | Result |
| --- | --- |
| A chain of dependent loads | 6 to 22 ns within the 1 MiB L2 cache, and **200 ns** beyond it. The L3 cache is as good as absent. |
| First touch of memory that the host has not backed | 13 µs for each 4 KiB, so about 7 ms for a huge page |
| One loop on 26 pinned cores | The fastest did 1.4 times as much as the slowest, and a pause over 2 ms was rare. |
| Three writers of 20 KB with a sync | 0.3 ms when overwriting, 0.6 ms when appending. `O_DIRECT` changed little. |

## Threads that move

With 200 ns a miss, a thread that changes cores pays for its whole working set again. This kernel also packs
threads onto few cores: lanes waited 3.6 core-seconds a second for a core while 7 cores were idle.

| At 120,000 a second | p50, p99 in ms |
| --- | --- |
| Left to the scheduler | 21, 130 |
| The nine leaders pinned, and all else kept off their cores | 15, 45 |
| Followers too, three to a core | 12, 24 |
| **Followers and workers too, sharing 15 cores** | 11, 23 |
| Followers and workers each free within cores of their own | 16, 30 |
| A core for each lane, which leads one shard and follows two: 15 and 18 shards | 28, 84 and 23, 85 |
| Six shards, a core for each lane | overloaded |

A keeper flag that named cores for its leaders was written first, and dropped before it was committed. It
did little unless every other process kept off those cores too (36, 156), and it left a dead keeper's cores
unused. So a keeper only names its threads by their role, and `twinrun dev` pins them from outside
(`a20b392`). Nothing is pinned on separate machines, where this was not measured.

## Stalls

| Seen | Cause | Cure |
| --- | --- | --- |
| Turns of 10 or 20 ms, several a second | The first touch of a huge page. mimalloc also gave freed memory back, and had to touch it again. | Keep freed memory (`48dad46`), and let an idle thread touch what the heap will use next. |
| The same, after that cure | We had guessed that one large block shows where the heap grows. It landed in a new arena, while the lanes filled the end of the old one. | Probe with a block of each size (`951b517`). The worst second at 42,000 fell from 25 to 12 ms. |
| Preludes of 25 ms when load began | Most likely Linux doubling a process's table of descriptors, which waits for every core. We did not trace it. | Grow the table at the start (`e90e18b`). |
| Syncs of 0.6 ms while the log grew | Each also saved the file's size. | Write files of zeros ahead (`a20b392`). |
| Syncs of 4 to 8 ms, dozens a second, at 20 million accounts | In the probe, nine background writers put the slowest 5% of the log's time at 2.1 ms against 0.8 with three. Freeing 16 MiB put it at 5.8 ms, as this file system discards blocks. | One background write at a time on each keeper, and merged runs' files are reused (`9b6b631`). |
| Every shard stopped for over a second when a paused keeper woke | Leaders read ten seconds of log for it in one turn. | An allowance for followers that are behind (`cdf50f0`). The longest wait fell from 2,083 to 368 ms. |
| Leaders moved under load | A busy lane noticed its syncs late, and took its disk for slow. | The log's writer times them (`c71b4e8`). |
| Leaders moved 3 s after the start | The first keeper up had won shards that prefer another. | It gives way at once in the first term (`d12faf4`). |
| The generator sent 627 ms late at 40 million accounts | Most likely the first touch of its own tables. | It writes them first (`f2ed1ef`). |

Syncs of 10 to 37 ms still come a few times a minute, on all three keepers at once. We did not find their cause.

**Open: `keeper-cut`.** Other shards' worst second passed 20 ms in three of four runs on the benchmark machine. We first
blamed needless moves of leaders, and two runs with no such move missed too. Then we found that a leader that is cut
off keeps its thread's name, and took another lane's core. With that fixed, five runs on the development machine
gave 161, 32, 11, 11 and 11 ms. In the two that missed, the slow seconds were the first three after funding, before
the fault. What slows those is not known.

## The house account's leader

It commits about 43,000 times a second where the others commit 24,000. Its turns take 0.6 ms, but for seconds
at a time they take 3 to 5 ms, and a third of all invocations pass through it. Its cost for each commit is
then about 1.6 times the usual. We think that the host is running something else on the same core, and
cannot see that from inside. This is what is left of the tail.

| Tried | Result | Kept |
| --- | --- | --- |
| No allocation in the store's interface, and short-lived rows kept out of its ordered map (`48dad46`); smaller maps (`b5b0e6f`); a dispatch encoded once, and commits not decoded to be compared (`e90e18b`) | Storing and comparing fell from 11.5% of a leader's profile to 6.4%. | yes |
| Another thread encrypts and writes after a turn of over 400 µs | Worse: p99 at 140,000 was 46 and 55 ms, against 31 and 31. | no |
| **The same after 700 or 750 µs** | p99 of 23, 28, 26, 24, 24 and 28 ms, against 31, 31, 26, 69, 24 and 60 in alternated runs. | yes |
| The same after 1,200 µs | 19, 23, 32 and 71 ms | no |
| A turn every 100 or 300 µs, not 500 | About 1 ms less at p50 for 42,000 a second, for 12 to 37% more CPU. Nothing at 120,000. | no |

Not tried: decoding entries in place, and profile-guided builds. More shards would take only an eighth off
this leader, and there are no cores for their leaders.
