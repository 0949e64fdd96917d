# The first pass of the fault scenarios

Commit `4764af2`, on a 32-core virtual machine that ran nothing else, one run of each:

    twinrun bench --accounts 1000000 --rate 24000 --scenario NAME

24,000 a second is 70% of the 35,000 that a sweep had found shortly before. Every audit passed, and
only `overload` had client errors, all of them 429.

**With no fault at all, the worst one-second p99 was 24 ms**, and p99 over the run was 15 ms. So each
requirement of 20 ms in every second was missed, and those misses say little about the fault.

| Scenario | Met | Missed |
| --- | --- | --- |
| `worker-paused` | p99.9 44 ms | worst second 49 ms |
| `worker-stalling` | p99.9 36 ms | worst second 32 ms |
| `worker-killed` | p99.9 37 ms | worst second 40 ms, which came before the fault |
| `keeper-paused` | shards back in 162 ms, longest wait 224 ms | other shards' worst second 123 ms; leaders moved before the fault |
| `keeper-killed` | shards back in 17 ms, longest wait 39 ms | other shards' worst second 27 ms; leaders moved before the fault |
| `keeper-cut` | shards back in 165 ms, longest wait 219 ms | other shards' worst second 118 ms |
| `worker-corrupt`, 3 and 2 copies | quarantined everywhere in 31 and 28 ms, 0.11% and 0.12% extra executions | last new work seen at 129 and 116 ms |
| `worker-rarely-corrupt` | quarantined after 2 divergences | |
| `nondeterministic` | all three reported with their call, nobody quarantined | worst second 26 ms |
| `payout-storm` | 7,691 callers' retries open at the failover, 5,435 retries by keepers, none paid twice | |
| `overload` | 92,600 a second against a peak of 96,800; memory 3.0 to 3.6 GB | a 429 took 101 ms at p99; p99 was over 20 ms in 3 of the 7 seconds after, the last included |
| `request-hangs`, `-aborts`, `-eats-memory` | `handler_failed` after 5.6, 1.4 and 5.6 s | |

What it showed:

- Leaders moved on a healthy cluster in two runs of three. In those runs the split between "its shards"
  and "other shards" is unreliable.
- A keeper's return cost a second spike of 120 ms.
- While one keeper was away, p99 fell from about 18 ms to 9 ms.
- On a machine at load average 120, `worker-rarely-corrupt` once needed 5 divergences. The cause was not found.

## Two mistakes in the scenarios themselves

- `overload` first offered three times the rate that holds 20 ms. That is 103,000 a second, about what the
  cluster commits at any latency, so it was hardly an overload. It now measures that capacity first.
- "Last new work" was timed by polling the fault counters of all 18 nodes, with a TLS handshake for each
  worker. It now asks only the corrupt one. Both ways give an upper bound, and the limit is unchanged.
