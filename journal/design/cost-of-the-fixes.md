# What the fixes since release 0.3 cost

Each bug's entry has its own cost. This one has their sum on the payment's path, and the costs in availability that an operator will meet.

## Speed

Commit `f9da062e` took turns with `ac1958c` on one virtual machine with 32 cores, three runs each. Both were built with 16 codegen units. All twelve audits passed.

    twinrun bench --mix halvard --copies N --workers 12 --accounts 1000000 --seconds 3 --seed 1 --rate 30000,60000,120000,240000

Each figure is the median, with the range in brackets.

| Measure | Copies | Release 0.3 | With the fixes |
| --- | --- | --- | --- |
| Thousands committed a second, of 240 offered | 3 | 167 (150 to 171) | 151 (149 to 152) |
| | 2 | 201 (192 to 209) | 179 (171 to 186) |
| p50 at 120,000 a second, ms | 3 | 12.6 (11.1 to 13.0) | 13.6 (12.7 to 14.4) |
| | 2 | 11.5 (10.3 to 11.7) | 12.0 (11.7 to 12.0) |
| p99 there | 3 | 23 (19 to 23) | 30 (26 to 43) |
| | 2 | 19 (17 to 21) | 21 (21 to 22) |

So the fixes cost about a tenth of the peak rate, and some of the p99 near it. At `04e3dd1b` the peaks were 149 against 168, and 179 against 205. An earlier trial at `a3afe22`, on a host too busy to compare rates, found the keepers' processor time 13% higher at 3 copies.

## Availability

| When | Release 0.3 | Now |
| --- | --- | --- |
| An old disk starts beside the only other holder of the last election | It healed, and so could a [rehearsal win](../bugs/recovery/running-rehearsal-wins-idle-shard.md) | The shard stops until the disk is set aside |
| A keeper that missed an election hears only one peer | It followed | It stays a standby |
| The directory's keepers restart together | Sends went on | They [wait](../bugs/recovery/running-rehearsal-credits-production.md) until both ends have heard from the directory |
| A keeper starts on an empty disk, and the directory has no leader | It took its peer's view at once | It opens the directory after 10 s, and `recover` is refused until then |
| A migrated or restored shard lacks one of its keepers | It started without that one | It waits |
| A keeper runs on the machine of a peer | It served | It [exits](../bugs/keepers/two-replicas-on-one-machine.md) |
| The active build's workers are down, and a trial's are up | The trial's sent every effect | The other entities' effects wait |
| A disk stalls for 3 s | Nothing | Its keeper is [demoted](../bugs/keepers/keepers-out-of-order.md), and fails `/healthz` meanwhile |
| A keeper answers `recover`, and cannot vote or is behind a broken link | The shard could be recovered without its log | The recovery [waits for it](../bugs/recovery/recover-over-broken-link.md) |

## From release 0.4 to `12bbb9b8`

That commit has the rules against losses, splits by fork, queries and cancelled timers. It took turns with release 0.4 on a quiet host with 32 cores, with 12 workers and `halvard` on a million accounts. Every audit was clean.

| | Release 0.4 | `12bbb9b8` |
| --- | --- | --- |
| Thousands committed a second, of 200 offered for 4 s, at 3 copies | 170, 169, 155 | 158, 140, 162 |
| p99 in ms at 90,000 a second for 3 s, at 2 copies | 17.2, 15.3, 15.8 | 15.5, 17.5, 15.6 |

The median peak is 7% lower, and the ranges overlap. No change was timed by itself.

## The cures of release 0.7

Release 0.6 took turns with commit `2f30aa5c` on one 32-core host, both with no recorded profile: `halvard` on a million accounts, 12 workers, 4 s a step. That commit still had the [seats](seats.md). Every audit passed, with 3 copies and with 2.
Rates are in thousands a second. A run in which other tenants took over 3% counts neither way, so neither side has three that count.

| Run | Taken by others | The p99 in ms at 120, 150, 180 | Committed of 240 | µs an invocation at 180 |
| --- | --- | --- | --- | --- |
| 0.6 | 3.05% | 31.6, 24.7, 26.1 | 231 | 115 |
| New | 3.03% | 18.7, 25.0, 45.3 | 217 | 116 |
| 0.6 | 0.44% | 17.2, 19.2, 24.6 | 223 | 113 |
| New | 0.30% | 16.8, 20.2, 24.6 | 235 | 116 |
| 0.6 | 3.10% | 15.0, 20.6, 57.9 | 222 | 117 |
| New | 2.15% | 18.2, 23.4, 59.6 | 135 | 118 |

The cures cost under 1% of the processor time at the median. The last run's collapse under overload is not traced.
