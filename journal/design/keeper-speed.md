# Where a keeper's time goes

**The problem.** The baseline held p99 within 20 ms up to about 27,000 invocations a second, and levelled
off near 108,000 with every lane busy. The floor is 120,000 within 20 ms, which leaves 267 µs of CPU an
invocation on 32 cores.

## The budget

One `halvard` invocation is 1.8 commits, 5.4 copies, 5.4 applications on replicas, 0.3 lookups and 0.2 reads.

| Per invocation | Planned | At `90969eb`, at saturation |
| --- | --- | --- |
| Keepers' CPU | 35 µs | 95 µs |
| Workers' CPU | 25 µs | 80 µs |
| Mocks and generator | 20 µs | 27 µs |
| Log, three replicas | 1.1 KB | not counted; the disk took 1.8 to 2.9 KB, with padding and checkpoints |
| Round trips | 3 for a deposit, 6 for a transfer, 7 for an authorize | the same |
| Syncs on the path | 1, or 2 with a credit | the same, each shared by a batch |

The plan assumed about 4 µs for one replica to apply one commit. It took 21,000 instructions.

## What was tried

Figures from the 32-core machine are single runs of 3 to 5 seconds a rate unless they say otherwise. Its
host took between 0 and 17% of the CPU, which moved p99 by as much as a factor of two, so compare only
within a row.

| Step | Measured | Kept |
| --- | --- | --- |
| Positions as bitmaps, an overlay that does not allocate, rows fetched in groups (`849fd8f`) | Applying entries was 55% of a lane. See `overload.md` for the collapse that this ended. | yes |
| Other allocators under the whole process | Keepers' user CPU for a deposit, three runs each on a busy host: mimalloc 25 µs, jemalloc 23, glibc 27 to 30, tcmalloc 27 to 30. | no; see `worker-speed.md` for what did help |
| Hashes encoded as words, fixed-size seals, no rows moved by value, one codegen unit (`f3eaaaa`) | 20,800 instructions a commit fell to 15,800 (callgrind, one follower). The commit's title says "halve", which was our hope and not the result. At 160,000 offered, three alternated runs committed 149,000 to 158,000 against 120,000 to 152,000. A release build takes twice as long. | yes |
| More lanes of three shards each | With 4, 5 and 6 lanes, p99 at 60,000 was 21.5, 21.0 and 20.5 ms, and CPU rose by a fifth. | no |
| One shard a lane | Under the same 15% of stolen CPU, p99 at 90,000 was 73 ms with 4 lanes of 3, and 46, 47, 58 and 195 ms with 6, 9, 12 and 15 lanes of 1. A leader no longer waits behind a follower's work, but every leader talks to every other. With 6 the house account's lane is 83% busy. | 9, on one host |
| Data in memory, to find what the disk costs | p99 at 120,000 was 25, 31 and 37 ms, against 73, 130 and 138 ms on the disk. At 60,000 it was 12 to 15 ms against 29 to 60. | an experiment only |
| Checkpoints that rest between pieces, and start at different sizes on each replica (`8572a26`) | With 9 lanes, p99 at 120,000 was 34 to 58 ms in four stages. | yes |

**A wrong guess.** We took the baseline's 19 busy cores at 18,000 a second to mean that batches were too
small, and that pacing the lanes would fix the tail. Pacing saved CPU at low rates and nothing at 120,000,
where turns were already over 2 ms long (`threads-and-batches.md`).

## What we then thought stood between 120,000 a second and 20 ms

[The tail on one host](tail-latency.md) has what it turned out to be.

- **The disk.** Three logs and three keepers' checkpoints share one virtual device with one queue. Without
  it the tail is about a third shorter.
- **The number of turns.** An authorize visits a lane about twelve times, and waits about one and a half turns
  at each. So p99 falls only as fast as a turn does.
- **A flat profile.** No function is over a few percent. Most of a commit's 15,800 instructions are serde:
  rows are decoded into owned values and encoded again. Reading entries and rows in place is the next step,
  and was not tried.
