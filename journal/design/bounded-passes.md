# A bound on each pass, and six ideas that gained nothing

**The problem.** [On the beat](the-beat.md), one host held 20 ms up to 210,000 invocations a second, where 240,000 was wanted. Past its peak it committed less and less.
**The collapse is smaller. The rate within 20 ms has not moved.**

All runs had 32 virtual cores, 12 workers and a million accounts, and every audit passed. Unless a table says otherwise, builds had 16 codegen units and no recorded profile.
Rates are in thousands a second.

## Where a leader's time goes

We had blamed the house account's lane. In overload all six leading lanes were full, at 16 µs a commit, while over a quarter of the host was idle. A long pass gathers a longer one, which
outgrows the cache. Its sends then wait long enough to become rows, and to be asked about one by one. That was about 13% of the two busiest lanes.

On Zipf transfers, bounds of 128 and 256 calls a pass gave 294 and 344. If the host was equally fast in both runs, a pass costs about 0.6 ms, and 7 µs for each commit.
The rest is flat: no line of ours has over 1.5% of a leading lane, and most of the larger ones wait for memory.

## The bound

These are the rates committed in single runs of 2 s.

| Calls that a pass may start | `halvard`, at 240, 300 and 400 | `transfer`, at 400 and 600 |
| --- | --- | --- |
| Any number | 176, 171, 239; 205, 197, 170; 239, 268, 256 | 255, 297 |
| 96 | 223, 217, 204; 227, 259, 252; 231, 240, 229 | |
| 128 | | 294, 286 |
| 256 | | 344, 333 |

Some `halvard` runs also had a setting from the next table. A bound of 96 made calls wait at 210. We chose 320, which lets one hot account take 213 on a full beat.
With the recorded profile it gave 369 and 376 on `transfer` at 400 and 500, and 323 at 1,200. On `halvard` it gave 283 at 300, **but only 163 at 900**. That was not profiled.

A smaller pool of open calls is no substitute. With 2,048, `transfer` stayed at 200, probably because the room for the house account's credits shrinks with it.

The book now keeps the hashes of its settled rows, so that a search for an absent row skips the tree, and it settles by total size. That was not measured by itself.

Commit `15960850` then took turns with `8d4ecb05` on a quiet host, with a fresh seed for each round. The later one has both changes, and also tokens in commits and spans of history.

| Measure | Before | After |
| --- | --- | --- |
| p99 in ms, at 150 | 19, 16, 17 | 18, 17, 19 |
| The same at 210 | 36, 33, 50 | 39, 28, 41 |
| `halvard` committed, at 300 | 175, 175, 213 | 233, 268, 208 |
| The same at 450 | 213, 190, 159 | 231, 208, 184 |
| `transfer` committed, at 400 | 241, 252, 266 | 321, 304, 319 |
| The same at 600 | 216, 284, 287 | 248, 339, 304 |

## What gained nothing

Separate runs could not tell these apart: within minutes, equal settings had a p50 of 14 and of 33 ms at 210, with little stolen time. So one cluster changed its settings each second.
Each cell is the median p99, in ms, of four or five such seconds, without and then with the change. Each pair is one cluster.

| Change | p99 |
| --- | --- |
| [Dispatch before logging and applying](bounded-passes-dispatch-first.patch), so that a crew is back in one beat | 30 to 34 at 190, 35 to 32 and 25 to 34 at 210. With nine shards, 50 to 36 |
| Book a prelude for 30 or 40 µs, and not 200, so that it stays off other keepers' crews | 34 to 34 at 190, 32 to 30 at 210, and with the profile 33 to 45 at 240 |
| A beat of 2 ms | 34 to 33 at 190, and 30 to 44 at 210 |
| Move work among workers every 2 s, and not every 0.2 | 29 to 27 at 190, and 27 to 34 at 210 |
| Leave a full lane's socket writes to another thread | 27 to 55 at 190 |
| Short time slices for lanes, log writers and lookups, and `SCHED_IDLE` for savers, with the profile | 23 to 20 at 210, and 33 to over 100 at 240 |

We expected the first to save three beats of an authorization's twelve. At 120 it moved the p50 from 8.0 to 7.9. It delays the log by what it gains for the crew, and a crew often missed the next beat all the same.

Nine shards left the leading lanes about 65% busy at 210, where six were 80%. They cost the keepers a fifth more, their threads waited three times as long for a core, and the p99 at 240 was no better.

## What is left

- With six shards, the house account's lane is often a quarter busier than the others. A split ends that only after a minute.
- A prelude takes about 5 ms for a lookup of 1, and authorizations make the p99.
- At 240 the cluster uses about 23 of the 32 cores, polling included. Workers have a third of that.
