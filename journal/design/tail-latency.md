# The tail on one host

**The problem.** At `b559fb3` one 32-core host committed 120,000 invocations a second, with a p99 of 26 to
180 ms against a limit of 20. Even at 42,000 a second with no fault, the worst second was 68 ms. So most fault
scenarios missed their limits for reasons that had nothing to do with the fault.

The profile was flat, and [we had concluded](keeper-speed.md) that the cure was fewer instructions. It was
mostly not. Figures here are from the development machine, a virtual one whose host has other tenants, in
builds without LTO. **Most are single runs of 5 to 12 seconds**, and the same build's p99 varied threefold
between runs, so they show causes and not sizes. [The figures of release 0.1](release-figures.md) are the results.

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

## Stalls that came back

The first table's cures left three gaps, and a fourth stall belongs to failovers. On a good hour of the host,
closing the first took 240,000 a second on a million accounts from a p99 of about 23 ms to 15 and 17.

| Seen | Cause | Cure |
| --- | --- | --- |
| Turns of 7 to 26 ms for the first two seconds of any load, and then about one a second | The headroom thread waited for 1.5 s of load, a rule that we had added to keep an idle keeper small. It also touched only the chunks where its probes landed, and mimalloc starts each thread's search at another chunk. | Prepare every chunk below a probe (`3f7b3d7`), from the moment that the process is busy or has grown (`c28c749`). At 200,000 a second, no turn took 4 ms in the next 12 s. |
| At 20 million accounts the log took 3 ms at the median, against 1.3. Over half of its writer's time went on allocating page cache. | The log outgrew its blank segments. Their maker rested as long as its write and sync had taken, and the write is mostly first touches. | Only the sync takes a turn and earns a rest (`d099869`). |
| The other shards' p99 was 30 to 35 ms in the second of a failover | Each new leader got 200 ms of calls at once, and passed them on in one lump to the workers, and as credits to the other leaders. | For its first second a leader admits 64 calls a turn, or a 32nd of those waiting (`d443a64`). That second's p99 was 31 ms with no limit (20 before the fault), 14 with 64 (13 before) and 18 with 32 (16 before). |
| 25 ms in the worst second of a rebuild, and 48 with the new keeper not pinned | Nine snapshots at 650 MB/s in all kept the new keeper's lanes on cores that workers use. | A shard that is at work sends 25 MB/s (`e0415e5`). The seconds of the copy then had 17 ms in two runs, and it took 6 s, not 3. |

The first row explains the slow seconds before the fault in `keeper-cut`, which we had blamed on moves of leaders
and then on the pinning. Funding a million accounts takes about as long as that wait. The cure is partial there: such a young heap grows faster than
one thread can touch it, and the first second of load still passed 20 ms in about one run of three.

A limit on admissions at all times was not built. One hot account needs more than 64 calls a turn, and a backlog that
nobody has looked at cannot be refused.

**Open.** One keeper's sync now and then takes 15 to 60 ms. A trace of the block layer showed no request over 4 ms
at such moments. In two that we caught, the log's writer had been woken, and waited 37 and 47 ms for its own core. In the one that
we could match with a profile, that core took almost no samples meanwhile. So we think that the host was slow to run a
virtual core that had been idle. The other two replicas hide it, unless one of them is down, and it is what
breaks 20 ms in single seconds of a rebuild.

## A slow host

For an hour the host took about 1.45 times the usual CPU time for the same work, with 2 to 7% steal, and 120,000 a second
was at the edge of 20 ms. A transfer's time is a count of turns, and the generator sent 4 to 5 ms late. These are
runs of 3 or 4 s, alternated within each row.

| Tried | Result | Kept |
| --- | --- | --- |
| Turns of 300, 500, 700 and 850 µs, at 120,000 | p50 of 7.8, 9.3, 10.8 and 12.0 ms, for 0.202, 0.184, 0.178 and 0.173 s of CPU per 1,000. At 150,000, 300 µs was 2 ms quicker than 500. At 200,000 no lane sleeps, and they were alike. | 300, where leaders are pinned |
| A prelude goes to a member of that turn's crew, which saves a write (`340c379`, removed in `25cb0e9`) | Workers used 4% less CPU. p99.9 was 26, 51 and 47 ms, against 26, 23 and 27. | no |

The generator and `risk` shared five cores with the threads that touch memory and write files, which the kernel does
not interrupt for 7 ms at a time. We moved those, at 150,000 a second:

| Where they run | The generator's lateness at p99, ms | p99, ms |
| --- | --- | --- |
| With the callers, as before | 19, 4.4, 3.4, 4.0 | 50, 25, 18, 19 |
| On the logs' cores, with every other minor thread | 1.3, 1.2 | 27, 42 |
| On any of the 15 shared cores, likewise | 1.1, 1.5 | 30, 25 |
| On three cores that have only followers, likewise | 1.3, 1.1 | 27, 19 |
| On those three, with only the workers' effect threads | 0.9, 0.9, 0.9 | 16, 51, 41 |
| **On those three, alone** (`2310f71`) | 1.0, 1.0, 0.9 | 14, 15, 20 |

That layout first put two followers on each of those cores even while a keeper was down, when nobody covers for them. A rebuild
of 20 million accounts then had a p99 of 15 to 30 ms in every second. Followers now go there last (`94aab4d`), and the
median second fell from 24 to 20 ms.

The last two rows, and the last two runs of the first, are from a quieter ten minutes. The losing layouts were lists of cores
behind a switch, and were not committed.

## One link for two lanes

Each lane dialled the other, so each link carried data one way, and TCP answered every batch with a packet of its
own. That was 8.5% of a leader's time, inside its reads. With one link for both directions (`16ee470`) it is 2%.

Turning off TCP's quick acknowledgements would have been less code. We did not try it: a sender's window is counted
in packets, so one that ran out would wait for the 40 ms timer.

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

A build for `x86-64-v3`, which copies larger values inline, used the same CPU time as the plain one in two alternated
runs each (0.097 and 0.098 s per 1,000, against 0.098 and 0.100).

At 280,000 a second this leader is the limit. A quarter of its time goes on sockets, a sixth on applying entries,
and no other part takes more than a seventh. Decoding its own entries is under 2%, so we did not try to avoid it.
Profile-guided builds were not tried, as a plain `cargo build` cannot use them. Nor was giving the house account's
lane fewer other accounts, which needs more shards than lanes and a steward that keeps a lane's leaders together.
