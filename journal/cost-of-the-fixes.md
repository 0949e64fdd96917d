# What the fixes since release 0.3 cost

Each bug's entry has its own cost. This one has their sum on the payment's path, and the costs in availability that an operator will meet.

## Speed

Commit `04e3dd1b` took turns with `ac1958c` on one virtual machine with 32 cores, three runs each. Both were built with 16 codegen units. All twelve audits passed.

    twinrun bench --mix halvard --copies N --workers 12 --accounts 1000000 --seconds 3 --seed 1 --rate 30000,60000,120000,240000

Each figure is the median, with the range in brackets.

| Measure | Copies | Release 0.3 | With the fixes |
| --- | --- | --- | --- |
| Thousands committed a second, of 240 offered | 3 | 168 (139 to 174) | 149 (145 to 151) |
| | 2 | 205 (188 to 207) | 179 (178 to 188) |
| p50 at 120,000 a second, ms | 3 | 13.1 (11.4 to 13.3) | 12.7 (11.8 to 13.9) |
| | 2 | 10.7 (10.6 to 11.3) | 11.2 (10.9 to 14.1) |
| p99 there | 3 | 24 (20 to 25) | 24 (21 to 26) |
| | 2 | 19 (18 to 22) | 23 (20 to 122) |

So the fixes cost about an eighth of the peak rate, although the ranges overlap. An earlier trial at `a3afe22`, on a host too busy to compare rates, found the keepers' processor time 13% higher at 3 copies.

## Availability

| When | Release 0.3 | Now |
| --- | --- | --- |
| An old disk starts beside the only other holder of the last election | It healed, and so could a [rehearsal win](bug-running-rehearsal-wins-idle-shard.md) | The shard stops until the disk is set aside |
| A keeper that missed an election hears only one peer | It followed | It stays a standby |
| The directory's keepers restart together | Sends went on | They [wait](bug-running-rehearsal-credits-production.md) until both ends have heard from the directory |
| A keeper starts on an empty disk, and the directory has no leader | It took its peer's view at once | It opens the directory after 10 s, and `recover` is refused until then |
| A migrated or restored shard lacks one of its keepers | It started without that one | It waits |
| A keeper runs on the machine of a peer | It served | It [exits](bug-two-replicas-on-one-machine.md) |
| The active build's workers are down, and a trial's are up | The trial's sent every effect | The other entities' effects wait |
| A disk stalls for 3 s | Nothing | Its keeper is [demoted](bug-keepers-out-of-order.md), and fails `/healthz` meanwhile |
