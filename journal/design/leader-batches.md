# A leader that works on batches

**The problem.** Six leading lanes set a cluster's rate on one host, and each took about 20 µs for an invocation. A study put 19,000 instructions
a commit in the queues, the scheduler, the streams and the replies, and proposed to keep each batch in arrays from admission to reply.

## What the profile said

On real processes, with 2 shards at 60,000 a second, a leading lane spent 25% on applying and storing, 20% on sockets and TLS, 4% on LZ4, and about 43% in those parts.
No function of theirs had over 1.3%. By source line, none had over 2% of those parts' time. So there was no one cost to remove, but three patterns recurred.

1. **A pass made five or six dispatches,** to as many different crews, and so wrote to nearly every worker.
2. **Loads waited for each other.** Free slots were chained through cold memory, a prefetch first read the version of the slot that it was to fetch, and states were read one call at a time.
3. **Rare work paid for cold code in every pass.** Payouts are 2% of the calls, and claiming them was 3.6% of the lane.

## How it was timed

`twinrun-cost --per-entry 150` ran the old and the new program side by side on a crowded host, with their cores swapped every 30 ms, as in [the last round](leader-cache-misses.md).
Ratios repeated to about 1%, while absolute times moved by a third. It has no sockets, and the builds had no recorded profile and no LTO, which may already have found part of the third row's gain.
Other work landed between the rows, so compare only within one. Each cell is µs for an invocation in two runs.

| Change | All leaders, before and after | Gain |
| --- | --- | --- |
| A lane keeps its crew, and lookups are booked apart from runs. Messages with dispatches fell by half | 12.82, 12.57 to 12.50, 12.30 | 2%, and the writes that this tool leaves out |
| A slab that fetches its free slots ahead; prefetches that read nothing first; preludes and the heads of reports stay encoded; what has ended goes to its leader in one batch; no checks for hazards while there are none; narrower permits | 14.32, 14.10 to 13.24, 13.14 | 7% |
| A pass's reads fetch their states together; a busy shard claims effects every 5 ms; a dispatch starts with the room that the last one needed | 10.80, 10.04 to 10.06, 9.50 | 6% |

The changes within a row were not timed apart, as most are under what the tool can resolve.

## Why the crews kept changing

A keeper books each worker's time, and packs cheap work on the first workers that have room. A prelude was booked at 200 µs on the same clock as runs, to spread lookups.
At 240,000 invocations a second that books 14 workers of 15, so every worker looked full and each pass drew another crew. A hot entity stays with its crew, so each change added a dispatch to every later pass of the shift.
Lookups run on a thread of their own, and now have a clock of their own. A lane also keeps the crew that it last used until that is full, where it used to go back to the first as soon as that had room.

## What was not built

| Idea | Why not |
| --- | --- |
| No queue for a lone invocation | Making, finding and releasing a queue is about 250 instructions of 32,000. The rest of starting a run is the checks for holds, loans, pauses, trials and budgets, which a second path would have to repeat |
| One dispatch for chained runs and the others | They now go to the same crew in the same write. A dispatch costs the lane about 1%, and merging needs the rules for stalls to go by run |
| Steps that hold no share of their request | It saves two atomic operations. The misses would only move to the next stage of the same pass |
