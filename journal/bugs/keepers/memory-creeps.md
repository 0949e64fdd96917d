# Memory creeps although keys and history expire

**Found by** an independent tester (a model). From minute 9 to minute 24 of a steady load, keepers grew by 12 bytes a call, and workers went from 70 to 160 MB.

## It is no leak

We ran release 0.6 for 24 minutes at 15,000 calls a second, with an archive, and with everything expiring after a minute. The host's load was 50 to 110. mimalloc has a heap profiler
built in, which `MIMALLOC_PROFILE=NAME.heap` and `MIMALLOC_PROFILE_TIME_INTERVAL=20` turn on. A script also read the allocator's pages from `/proc/PID/mem`, and added them up by the thread that owned them.

| MiB, for each of three | Minute 9 | Minute 24 |
| --- | --- | --- |
| Keepers, resident | 1,141, 1,060, 1,049 | 1,311, 1,227, 1,633 |
| Live, by the profiler | 299, 268, 313 | 320, 302, 346 |
| Pages of their threads for blocking work | 194, 158, 77 | 270, 198, 380 |
| How many such threads | 41, 23, 11 | 48, 29, 52 |
| Workers, resident | 200, 161, 194 | 401, 342, 402 |

So keepers grew by 13 to 44 bytes a call, and their live bytes by about 2. Up to half of those 2 were the buffers in which lanes encode, which keep the size of the largest message.

The first suspect was the index of the log, which grew steadily for six minutes. It levelled once the logs were full.

## The causes

**Threads that a stall had started kept their memory.** Each thread has its own pages for each size of block, and our cache of up to 8 MiB in front of those.

- A keeper's archive uses Tokio's threads for blocking work. A burst starts more, and one ends only after 10 s without a job. But each job goes to the thread that has waited longest, so a trickle of jobs kept them all. Each came to hold 5 to 7 MiB, and there can be 512.
- A worker starts another handler thread when one seems stuck, and the work then stays with the new one. The old one sleeps with its cache full. Blocks that others free in its pages wait until it runs again.
  Of the 213 MiB that one worker's allocator counted as in use, 66 were in caches and 109 were waiting so.

**A keeper's size is its highest so far.** It [keeps freed memory](../../design/tail-latency.md) on purpose, so each stall that is worse than all before it adds a step. One at minute 10 added 64 to 136 MiB to every keeper.

## Options

| Option | Verdict |
| --- | --- |
| Give freed memory back to the system | The tester tried it, and the creep stayed. Pages that a thread owns are not free. |
| Limit the threads for blocking work | No. A merge of history waits on one of them for others, so a limit could stop it for good. |
| Drop our cache | No. It is [worth 3% of the rate](../../design/worker-speed.md#the-allocator), and is the smaller part. |
| End spare handler threads | No. A run that waits cannot leave its thread, and executors are numbered by their place in the pool. |
| **A keeper's spare threads end after 100 ms. A handler thread that has slept for a second empties its cache and gives up its pages** | **Chosen.** |

## What it gained

Development builds of release 0.6 and of the fix ran side by side, with 2,500 calls offered a second. The host's load rose to 180, and both clusters failed about 40% of their calls.
So this shows what stalls leave behind, and is no steady load. Each cell is the mean of three processes, in one run.

| MiB | Release 0.6 | With the fix |
| --- | --- | --- |
| Workers, resident at minutes 4 and 13 | 105, 231 | 85, 151 |
| Workers' pages at minute 13 | 221 | 88 |
| Keepers, resident at minutes 4 and 13 | 689, 1,153 | 663, 1,001 |
| Keepers' pages at minute 13 | 675 | 516 |
| Of those, the threads' for blocking work | 201 | under 7 |
| Keepers' threads | 87 | 54 |

The fixed build committed fewer calls than release 0.6 in that run, by 7%, and in a second one, by a third. It had other changes too. So we ran it three times for 79 s beside a build of the same day that lacked the fix.
It committed 164, 19 and 87 thousand calls, against 148, 17 and 66 for that build, and 216, 15 and 53 for release 0.6. The host's load was over 200, so this shows no cost, but could have missed one.

## Open

The second cause remains, and was most of the keepers' growth in that run. It is bounded by the work that a keeper admits, and does not grow with the number of calls. [One budget](../../design/cold-rows.md#one-budget) is to bound it by a setting.
No run on a quiet host has yet shown memory level for an hour. [One on a busy host](../../design/long-runs.md#an-hour) had two of three keepers grow by 5 and 11%, in a few steps.

Tests: `a_trickle_of_blocking_work_does_not_keep_the_threads_of_a_burst` in `crates/server/src/threads.rs`, and `a_spare_thread_holds_no_memory` in `crates/sdk/src/worker/serving.rs`.
