# Queues and stalls on one host

**The problem.** One host held a p99 of 20 ms up to 210,000 invocations a second, where twice release 0.5's rate was wanted. Past the peak, answered calls took up to 473 ms,
a pause of the workers had calls refused, and HTTP batches had become slower. **Overload and the HTTP port are better. The rate within 20 ms has not doubled, and 40 million accounts still miss.**

Runs had 32 virtual cores, 12 workers and a million accounts, in release builds with 16 codegen units and **no recorded profile**. Every audit passed. Other tenants took under 1%, unless a figure says otherwise.
One whole series, in which they took up to 57%, is left out but for its quiet run of `atomic`. Rates are in thousands a second, and a pair is p50/p99 in ms.
Settings that took turns within one run are marked "in turns". [The patch](queues-and-stalls-trials.patch) has the trace and the trials, on `4933d36a` with the first form of the changes below.

## Against release 0.5

The builds took turns, with 4 s for each rate, and 3 s over HTTP. These are the p99s of three rounds. "Over" means that over 1% of calls were refused.

| Offered | Release 0.5 | New | HTTP batches in 0.5 | New |
| --- | --- | --- | --- | --- |
| 120 | | | 21, 22, 21 | 20, 19, 18 |
| 150 | 19, 19, 18 | 15, 16, 15 | 27, 27, 24 | 32, 26, 28 |
| 180 | 64, 21, 22 | 16, 19, 16 | 84, 54, 60 | 56, 60, 31 |
| 210 | 60, 74, 44 | 19, 19, 18 | | |
| 240 | over, over, 457 | 27, 28, 22 | | |
| 270 | over | over, over, 40 | | |

That is 210 against 150. The build before these changes also held 210, in its one run, so they did not move that step.

## What makes the slowest 1%

| Cause | How it showed | What we did |
| --- | --- | --- |
| An authorization's twelve or so steps | At 210 it took 15/21, and other calls 10/15. No stall is needed to reach 20 | See what failed |
| The house account's lane | At 240 it was 71 to 95% busy, and the idlest leader 55 to 67%. At 270 it is full | Nothing |
| Followers and savers wait for a core | They have two or three cores in each keeper. At 240 followers ran for 3.4 core-seconds a second and waited for 3.0 | Nothing |
| Work moves among the workers every 200 ms, and the hot entities wait | In turns with 2 s, the median turn's p99 fell from 27 to 21 at 240, and from 19.5 to 18 at 180 | Not kept. With 1 s, calls are chained behind a stuck run for longer, and a simulated case lost its handler's room to them. **The new builds in this entry had 1 s or 2 s** |
| A generator's thread falls behind for a second | In three long runs at 240. In the one that we traced, it sat on the core that the disk interrupts | It keeps off that core if it has three others. This is the benchmark's gain, and no user's. With only two others it was later than before |
| On 40 million accounts, syncs are slow for 16 s in about every 40 | Their p99 rose from 0.9 to between 4 and 10, and single ones took 40 to 139. Between those spells the whole p99 at 180 was 19 to 34 | Nothing |
| A restarting keeper deletes its leftover files at once | 246 MB were discarded a second, a sync of its neighbours on the same disk took 60 ms, and the p99 of those 2 s was 85 | Nothing. Keepers with disks of their own do not meet it |

Checkpoints, merges and growing tables made no long pass that we could find. In the slow spells the keepers wrote *less*, merged less and discarded under 25 MB a second, so we suspect the host's own write-back.
That is not proven: a minute of plain writes at 200 MB a second had no such spell. Two runs of 40 million at 180 had p99s of 37 with no refusal, and of 672 with 186,000 refusals.

## One rule for bursts, stalls and overloads

The old rule closed a line of waiting calls once its first had waited 400 ms. A small excess needs seconds to get there, and a pause gets there with a line that would drain at once.
A line is now cut once it has set a new record, by a sixteenth, in eight windows of 50 ms in which the shard was not held up. A shard that is held up has a second.

| What counts as held up | Result |
| --- | --- |
| It finished under three quarters of its usual work | Calls still waited up to 1.1 s in an overload. The overload itself slows a shard, and the other lines of a refused caller were closed but not cut |
| Its shortfall explains half of the growth | The same. A line that the limit starves makes its own shortfall |
| Under a quarter | Answered calls had a p99 of 45 to 142 from 270 to 900. But slow syncs passed for an overload, which gave the 186,000 refusals above |
| **Under a quarter while a lane or the cores are full, and otherwise under nine tenths** | Below |

| Offered | Committed, and the p99 of answered calls: under a quarter | The same: the rule that was kept |
| --- | --- | --- |
| 300 | 287, 63; 280, 142; 299, 89 | 290, 205; 260, 330; 276, 109 |
| 330 | 282, 120; 283, 135; 319, 45 | 292, 138; 305, 158; 241, 238 |
| 450 | 261, 60; 279, 140; 383, 76 | 296, 66; 307, 81; 227, 162 |
| 900 | 271, 56; 268, 73; 306, 78 | 298, 860; 292, 108; 230, 1,114 |

The columns are from different machines, and the last run of the second lost 1.9% to other tenants. **At 900 the second column mostly times the generator,** which sent 799, 43 and 1,073 ms late.
So the goal of 100 ms was met by the stricter rule, and is not shown for the one that was kept. We chose it because a refusal in a disk's slow spell is worse than a late answer at the start of an overload.
With it, 20 million accounts at 180 had 4,008 refusals in 72 s, while other tenants took 3.3%.

With all workers paused for 600 ms, it refused nothing at 35. At 120 it refused 22,500 while other tenants took 5%. The second rule refused nothing there on a quiet host,
nor in a pause of 300 ms at 210, nor while a keeper was killed, restarted after 6 s and caught up at 120.

The floor of open calls behind a full lane went from 12 ms of usual work to 8. With 7 ms, single runs at 330 and 450 committed 296 and 290 against 286 and 275, and their p50 fell by a quarter or more.
One hot account commits 191 of 220, but only 146 of 600.

## The HTTP port

A keeper has five or six cores here, and its pollers take three. The port counted a wait for a core as work, so it went to eleven threads on the other two or three, where followers then waited for up to 150 ms.

These runs also wrote the trace, which costs the generator and the keepers a little.

| p99 | Batches at 150 | At 180 | Single calls at 90 |
| --- | --- | --- | --- |
| Before | 73 | 142 | 272 |
| No carrier | | 40 | |
| No more threads than cores, and in turns: no carrier | 25 | 67 | 35 |
| Lanes also stop polling to make room | 27 | 463 | 26 |
| Nothing polls | 31 | 275 | 34 |
| That with lanes that make room, and two workers on each core | | | 19 |

So only the carrier makes way. Single calls at 90 then had 140, once, and 16 at 60: the local cluster leaves the workers twelve cores for four cores' work. A batched call costs the port about 22 µs, and its profile is flat.

## The clients

These are µs to decode one answer, on a crowded host.

| Answer | The language's own parser | Before | After |
| --- | --- | --- | --- |
| TypeScript, 1,000 rows with UUIDs | 700 | 4,200 | 1,230 |
| TypeScript, 1,000 card numbers as text | 200 | 1,090 | 250 |
| Python, 5,000 short fractions | 1,200 | 8,300 | 1,660 |

TypeScript took its exact parser for any 16 digits or `3e123`, even inside text, and Python made two `Decimal`s for each fraction. Numbers with 17 digits still cost both four to five times as much.
One caller read a state of 900 KB 107 times a second over plain HTTP with no parsing, 63 times with Python and 53 with TypeScript. With 500 deposits in flight, Python made 12,000 a second and TypeScript 25,000.

## What failed

| Tried, in turns | Result |
| --- | --- |
| Log a crew's runs as soon as they are back, between two beats | 9.1/18.4 against 10.4/18.8 at 180, and 9.7/18.9 against 11.0/19.8 at 210, for 13% more work in the lanes. Nothing at 240. The quicker steps leave authorizations to make the p99 |
| That, with no entry on the beat unless it has turns | The same gain for half the cost. It needs a proof that other items may wait |
| A beat of 1.2 or 1.8 ms with either | Nothing |
| Lookups that never nap, or cores that change hands less readily | Nothing |
| For `atomic` at 60, which has 16/28: logging between beats, or beats of 1, 0.6 and 0.3 ms | p99s of 26, 25, 29 and 28. Its lanes are half idle, so it needs fewer steps more than cheaper ones |
