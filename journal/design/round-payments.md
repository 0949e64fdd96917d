# Callers, parts of the feed, and work on every entity

A payments product that a model built as a new user lacked these three. Each had a design that needed no new log item.

## Telling a handler its caller

A commit stored its token already, but workers were not sent it. The request's seal cannot cover it, as any token may repeat a request.

| Option | Verdict |
| --- | --- |
| An event on every call's tape | No. It costs each payment a tape and an allocation, and few handlers ask. |
| End the handler when it asks, and run it again with the token | No. That is a second round trip, and one more stage in the leader's queues. |
| A field of the dispatch, folded into the input seal | No. Preludes, hosts, resumed handlers and stored replays would each need it too. |
| **After the trace, in the request's own encoding** | **Chosen.** All of those carry a request already. The trace's `Option` became four variants, so stored requests read as they did. |

The keeper that checks the token seals it, a copy checks that seal when its handler asks, and the answer is folded into the calls that the copies attest. That is how the clock and lookups are covered.
Replicas do not compare it with the token in the log, as the leader takes both from the same bytes. One trap: requests were compared by their bytes, so the HTTP port's second reading took every request with a digest for damaged. Equality now leaves the token out.

## The feed in parts

| Option | Verdict |
| --- | --- |
| By a hash of its own | No. Each of N readers would have every shard scan all its commits, on every replica. |
| By shard | No. A split would move entities between parts. |
| **By runs of slots** | **Chosen.** A slot is for good, and a reader asks only the shards that have ever held its run. |

Readers of the command line caught up on 661,000 commits, with the cluster on the same 8 cores of a busy host: one took 124,000 a second, four 427,000 and sixteen 400,000. Those are single runs.
Four followers had every commit by the end of a load of 34,000 calls a second.

## `twinrun each`

The design made a key from the run and the entity. But a key belongs to its entity, so one key serves a whole run, and the rules for expiry and restores need nothing new. The price is that a repeat asks every entity again.

## The `cards` mix stopped its cluster

Its first run, at 10,000 a second on 8 cores, committed nothing after some seconds. The keepers were copying and searching ranges of the index.
A replica puts an entry off at the first row that is not in memory, and later applies it from its start. So an entry with k lookups was applied k + 1 times. Lookups wait for loans, and after any stall up to 1,024 were released into one entry, which made the next stall.

| At 10,000 a second, in single runs | Committed a second |
| --- | --- |
| As it was | 2,362 |
| A lookup waits only for the loans of its own type | 0 |
| That, an entry misses the rows of all its lookups at once, and a shard holds 64 lookups | 5,118, and the rest were refused at once |

The first guess was the probes that each lookup sends to every loan. That change alone cured nothing. At 5,000 a second it took the lookups' p99 from 418 to 379 ms, which is within the noise. It is kept as it is exact.
The last two changes were not measured apart. On the same cores `atomic` peaked at 7,400 a second, so they say little about a whole host.

## What is left

At 5,000 a second, with no errors, the p50 was 159 ms and the p99 369 ms. With `--memory-mb 128`, 2,432 of 5,000 committed, and the audit passed.
In a second such run a call spent 150 ms in the log on average and 15 ms at its crew, and four of each keeper's six busy lanes were nearly idle. So the followers probably wait, and do not compute.
A follower learns of a lookup's rows only when it applies that entry, waits for another thread to read them, and applies the entry again. Those waits come one after another, 100 times a second.
The next step is to have the lookahead fetch those ranges, as it does states. It was not tried.
