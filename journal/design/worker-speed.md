# What a worker spends

## The problem

At 120,000 invocations a second the workers took 80 µs for each, of the 267 µs that 32 cores allow.
That is 5.4 copies, 0.3 lookups and 0.02 effects. The aim was to halve it. **It was not halved.**

All figures here come from a 32-core machine at a load average of 75 to 150, with thin LTO and 16
codegen units. Times were therefore taken in pairs that ran at the same moment, and beside counts from
valgrind. None of this was measured at 120,000 a second.

Two tools were used:

- **The trial**, `dispatch_cost` in commit `b497bc1`. It serves a dispatch of 36 copies in the `halvard`
  mix and two preludes, from bytes to bytes, and pauses 300 µs between dispatches.
- **Small clusters**, side by side:
  `twinrun bench --rate 3000 --seconds 10 --accounts 20000 --workers 3 --lanes 1 --shards 3`.

## Instructions

| The trial, under callgrind | For each copy |
| --- | --- |
| At the start | 20,200 |
| JSON skips its second pass when keys come sorted, and the usual `Content-Digest` is not parsed | 18,500 |
| With the cheaper seals and codec of `f3eaaaa` | 16,300 |
| Without the reused invocation (below), which the last two rows include | 16,500 |
| With the allocator's cache | about 17,000 |

What is left is flat: `memcpy` 7%, checking UTF-8 5%, and no other function over 3% but SHA-256,
which valgrind runs without the processor's instructions for it.

## The allocator

In real workers, one function took 12 to 17% of the handler thread: mimalloc's small allocation, nine
tenths of it in the load of the next free block. The trial's first version showed no gain worth having
from glibc's allocator, which misled me for a while. What it lacked was a burst. mimalloc uses up a
page's free list before it looks at the blocks that were freed since, so once a backlog has filled
the pages, every allocation walks on to a cold block.

The cure is a short stack for each size on each thread, so the block that was freed last goes out first.

| With a burst before the trial | mimalloc | With the cache |
| --- | --- | --- |
| ns for each copy, five pairs on five cores | 4,830, 4,200, 4,720, 3,650, 3,830 | 2,910, 2,130, 3,220, 2,090, 2,410 |
| The same, three pairs on any core | 3,080, 3,260, 3,100 | 3,080, 2,940, 2,070 |
| Data misses in 1,000 dispatches, cachegrind with a 512 KiB cache | 877,000 | 217,000 |
| Small clusters, mean of six: workers' CPU s per 1,000 | 0.121 | 0.114 |
| The same, keepers | 0.245 | 0.240 |

The clusters gain much less than the trial, and the keepers' figure is within the noise. Their batches
were small, so most of their time went on messages. The price is one file of `unsafe` code, and up to
2 MiB for each thread. jemalloc has such a cache, but its build needs more than a C compiler.

We measured it again in order to delete it, on a whole cluster at saturation: `halvard` on 32 cores with nothing else running, 200,000 offered for 6 s,
without LTO, at `5ed116a`. It stays, as plain mimalloc was worse in each of three alternated pairs.

| | With the cache | Plain mimalloc |
| --- | --- | --- |
| Committed a second | 112,400, 115,200, 118,000 | 110,800, 108,500, 112,900 |
| Workers' CPU for an invocation, µs | 84, 82, 81 | 87, 89, 87 |
| Keepers' | 113, 112, 109 | 113, 117, 113 |

## System calls

`strace` showed no waste: one `recvfrom` and one `writev` for each batch or lookup, and one
`epoll_wait` for about two of them. Lookups' timeouts cost no call. So only larger batches can help.

- **One handler thread by default.** It was [measured earlier](threads-and-batches.md) at a tenth less
  CPU. A hang is contained as before, since the main thread replaces the hung one.
- **`risk` naps for 200 µs at a time while requests wait**, in place of a timer. Callers' writes then
  wake nobody, and answers leave in bursts. With ten callers of six lookups each, at about 18,000 a
  second, in three pairs: the mock went from 16 to 18 µs a lookup to 14 to 16, and its callers from 26 to
  28 µs to 24 to 25. It answers later for it, never sooner. At 1,500 a second it wakes about twice as often
  as before, and two pairs disagreed on whether it then costs more or less.

## What did not pay

| Idea | Result |
| --- | --- |
| Start each handler in the memory of the last (`f172056`) | 1% fewer instructions, and the same time in five pairs. Removed. |
| Huge pages for workers | Under 2% in five pairs. They stay off, to save memory. |
| Fat LTO for the trial | 5% fewer instructions. Not worth its build time. |
| Keep a run's decoded state between its steps | Not built. Decoding state is 3.5% of the instructions, and most runs have one step. A field that is not stored would also live on in a run and not in a replay. |
| Hold ended preludes until their batch ends | Not built. Those that end together already share a message, and holding the rest needs a timer for each batch. |
| Tune the Rust client and the HTTP API | Profiled only. Both spend about half of their time in the kernel, and at most 4% in any one function. |

The largest item left is the lookup: a write and a read of its own on a connection of its own. HTTP/2
would let a batch share them, and [later did](workers-on-a-beat.md).
