# What to do about a late copy

## The problem

Among 15 workers, one bad worker is in a fifth of all crews, and no copy may be skipped. A pause of
50 ms would put a fifth of the traffic over a 20 ms goal for as long as it lasted, along with
everything queued behind it on a hot account.

## Three policies

The clock, the seed and the lookups all travel with a dispatch, so a worker can join an attempt at
any time. That makes all three a few lines apart. They are in 3d0d395 (`StallPolicy`).

- **Abandon**: give the attempt up, and send its work to a new crew.
- **Replace**: send the same dispatch to one spare, and take the first full set of reports.
- **Spare ahead**: start every dispatch with one copy too many.

### On virtual time

Real worker engines, 15 workers, 3 copies, 100,000 handlers over 20 s, and a round trip of 0.2 to
0.36 ms: `cargo test -p twinrun-keeper --lib compare_policies -- --ignored --nocapture` at 3d0d395.
Each cell is p99 / p99.9 / maximum in ms, and the extra executions.

| Pauses | Abandon | Replace | Spare ahead |
| --- | --- | --- | --- |
| None | 0.36 / 0.36 / 0.36, 0% | the same | the same, 33% |
| One worker, 50 ms twice a second | 0.36 / 0.36 / 3.8, 0.07% | 0.36 / 0.36 / 3.8, 0.02% | 0.36 / 0.36 / 0.36, 33% |
| Any worker, up to 30 ms, every 70 ms | 3.5 / 3.8 / 3.9, 1.05% | 3.5 / 3.8 / 3.9, 0.36% | 0.36 / 0.36 / 0.36, 33% |
| The same every 10 ms | 18 / 20 / 49, 2.4% | 19 / 21 / 24, 0.78% | 3.1 / 3.8 / 7.0, 34% |

### On a real cluster

`twinrun bench --scenario worker-stalling --rate 30000 --accounts 100000`, seeds 1 to 3, with the
policies in turn. Other work kept the 32-core host at a load average of 50 to 75. Every audit passed,
with no error.

| | Abandon | Replace | Spare ahead |
| --- | --- | --- | --- |
| Extra executions | 0.36%, 2.0%, 3.4% | 0.31%, 0.69%, 1.2% | 33%, 35%, 35% |
| Invocations abandoned in 11 s | 2,326, 13,820, 13,199 | 19, 21, 24 | 122, 91, 142 |
| p99 in ms | 53, 279, 1,384 | 125, 121, 1,401 | 19, 852, 1,442 |

The p99 row follows the host's other load, and ranks nothing.

### The choice

Replace. It matches abandoning on latency at about a third of the waste. It also never throws
progress away, so an overloaded pool cannot chase its own tail, and a late follower costs no second
lookup. A spare ahead has the best tail by far, but a third more executions, all the time, on a
cluster whose limit is CPU. What it saves is one patience of 3 ms, which the goal can afford.

## How long to wait

A fixed 3 ms starts a storm on busy cores: with that planted, the test of a pool that is late all
over fails. The first design (80dd2f5) waited 1.5 times the median worker's worst recent lag. The
median keeps one bad worker from teaching the lane to put up with it. But once most workers have had
one hiccup, the lane waits out every hiccup, although spares are cheap.

Now patience steers itself to where 2% of the dispatches get a spare, and the old figure is only its
ceiling. On virtual time, with Replace:

| Pauses | By worst lag (dfb8a95) | By share of spares (3d0d395) |
| --- | --- | --- |
| Any worker, every 70 ms | 3.5 / 9.6 / 17, 0.30% | 3.5 / 3.8 / 3.9, 0.36% |
| Any worker, every 10 ms | 24 / 29 / 36, 0.16% | 19 / 21 / 24, 0.78% |

Lookups still go by the worst lag, with a floor of 20 ms, since giving up on them repeats them. So
few are in flight on one worker that they show only beyond p99.

## A keeper that was paused

It wakes with every timer overdue and every answer unread. A grace period after each late wake-up
would be renewed for ever on a starved keeper, which would then find no stall at all. So timers run
on a clock of their own that counts a late wake-up as half a millisecond.

## Tried and dropped

Sending a flush's preludes to a worker that was just given its dispatch saves one frame and one
wake-up. In three pairs of runs side by side, on a host too busy to keep up with either, CPU per
invocation changed by -3%, +1% and +7%. It was not kept. The rendezvous's own functions
are 0.9% of a busy keeper's profile, allocation and hashing aside.
