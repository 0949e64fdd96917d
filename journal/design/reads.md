# Reads

Who reads the clock and draws random numbers, when three copies must see the same values?

## The problem

`authorize` reads the clock 21 times and draws 30 random numbers. A round trip for each would take
76 ms at 1.5 ms. So the values must be recorded in bulk, and the question is by whom and when.

## The options

| Design | What it does | Extra round trips |
| --- | --- | --- |
| ahead (`standing`) | The keeper sends a clock reading and a seed with the dispatch. | 0 |
| `kept-lead` | The crew's lead runs first and records every reading and random word. The keeper relays the recording, and the other copies replay it. | 1 |
| `claimed-lead` | The same, but in each attempt every copy bids, and the keeper grants the lead to the first. | 2 |

In all three, every call goes into the compared digest, and one copy performs each lookup. The two
rivals are in commit `1dc97bb`, and `c9f2c61` removes them.

## Method

The machine was overloaded, so **all times are the simulator's virtual time**. It runs the production
keeper, worker, client and ledger code. Computing takes no virtual time, so a latency here counts
round trips, syncs and queueing, and no rate here is a capacity. Cost is counted separately, in
messages, encoded bytes and instructions. At `1dc97bb`:

    cargo run --release -p twinrun-sim --example contest -- kept-lead 1500 steady idle authorize 300 1

The arguments are the design, the round trip in µs, the delays, the load, the handler, the number of
calls and the seed. The cluster has 3 keepers, 6 shards, 12 workers, 3 copies and 1,000 accounts. A
sync takes 0.3 ms, `risk` takes 1 ms, and a lane under load gathers input for 0.1 ms.

| Word | Meaning |
| --- | --- |
| `steady` | Each delay is within 10% of its typical length. This is used unless a table says otherwise. |
| `rough` | Each is 0.5 to 1.5 times that, one in 50 is up to 10 times, and it holds up its link. |
| `idle` | 300 calls, one at a time. |
| `hot` | 4,000 calls by 256 callers, each asking again when answered. One account gets every deposit or transfer, or pays every authorization. |
| `open mix` | 6,000 calls in the proportions and skew of `halvard`, arriving at random at 20,000 a second. |

Each figure is the median of seeds 1 to 3, which differ by up to 9% in p50 and rate, and by up to 12%
in the mix's p99. Every timed run passed the simulator's audit. Instructions are Cachegrind's count for
4,000 calls less that for 1,000, with `no-audit`, and on seed 1 alone for `hot`. They include the
simulator's own work and leave out TLS, the kernel and real storage, so only the differences mean much.

## Measurements

A cell with two figures gives them for round trips of 0.08 ms and of 1.5 ms.

| | ahead | kept lead | claimed lead |
| --- | --- | --- | --- |
| Idle `deposit`, p50 ms | 0.53, 4.84 | 0.53, 4.84 | 0.53, 4.83 |
| Idle `transfer`, p50 ms | 1.04, 9.58 | 1.05, 9.59 | 1.05, 9.59 |
| Idle `authorize`, p50 ms | 2.12, 12.06 | 2.20, 13.52 | 2.27, 14.98 |
| Hot `deposit`, 1,000/s | 247.4, 38.5 | 247.9, 38.7 | 247.5, 38.9 |
| Hot `transfer`, 1,000/s | 124.4, 22.5 | 127.1, 22.5 | 125.8, 22.5 |
| Hot `authorize`, 1,000/s | 75.9, 16.7 | 72.7, 14.3 | 68.3, 12.1 |
| Mix, p50 ms | 1.99, 10.67 | 1.99, 10.73 | 2.00, 10.80 |
| Mix, p99 ms | 3.45, 14.71 | 3.57, 17.14 | 3.71, 19.86 |
| Mix, p99 ms, `rough` | 4.14, 31.82 | 4.32, 34.67 | 4.38, 36.63 |

| For each call, at 0.08 ms | ahead | kept lead | claimed lead |
| --- | --- | --- | --- |
| Mix, messages | 20.0 | 21.7 | 23.3 |
| Mix, bytes | 3,234 | 3,390 | 3,415 |
| Mix, instructions | 421,000 | 429,000 | 433,000 |
| Hot `authorize`, bytes | 3,265 | 3,724 | 3,746 |
| Hot `authorize`, instructions | 371,000 | 381,000 | 376,000 |

The rivals cost exactly their round trips, and only in handlers that read. The entity is held during
those round trips, so a hot payer loses 14% or 28% of its rate at 1.5 ms. Instructions hardly differ,
as replaying a word is no dearer than generating it. On real sockets the 8% and 16% more messages
would probably cost more than that.

## What the prototypes left out

All of it flatters them.

- They are told that only `authorize` reads. `now` and `random` are synchronous, so a real follower
  would have to block a thread, or unwind and start again, or the calls would have to be `async`.
- A recording has no seal, no check for a skewed clock and no place in the replays that find blame.
- They do not record in preludes, or in runs that go on to wait for a lookup or an effect.
- A lead that dies before it sends its recording takes the attempt with it. With values recorded
  ahead, a spare can join at any time.

## The choice

Record ahead. It is the fastest, the least code, and takes nothing on one worker's word. It has two
prices. The clock stands still between outside events, so a handler cannot time its own computing. And
each step carries a 16-byte seed to each copy, used or not, which the prototypes also still paid.

Lookups cannot be recorded ahead, so the crew keeps a designated lead for those. Claiming would help
only when that lead is slow, and would cost every attempt a round trip to do it.
