# What the fixes since release 0.3 cost

Each bug's entry has its own cost. This one has their sum on the payment's path, and the costs in availability that an operator will meet.

## Speed

Commit `a3afe22` took turns with `ac1958c` on one virtual machine with 32 cores, three runs each. Both were built with 16 codegen units. All twelve audits passed.

    twinrun bench --mix halvard --copies N --workers 12 --accounts 1000000 --seconds 3 --seed 1 --rate 30000,60000,120000,240000

Each figure is the median, with the range in brackets.

| Measure | Copies | Release 0.3 | With the fixes |
| --- | --- | --- | --- |
| Thousands committed a second, of 240 offered | 3 | 126 (94 to 143) | 89 (74 to 133) |
| | 2 | 103 (76 to 120) | 115 (106 to 174) |
| Keepers' processor time for an invocation there, µs | 3 | 71 (68 to 73) | 80 (74 to 84) |
| | 2 | 71 (70 to 88) | 73 (61 to 76) |
| Workers' | 3 | 67 (64 to 70) | 69 (66 to 80) |
| | 2 | 58 (56 to 68) | 58 (50 to 62) |

The host had other tenants, and the machine's cores waited for it 99 to 534 s in runs of 45 s. So the rates say little. Only the keepers' time at 3 copies has ranges that do not overlap, and it is 13% higher.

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
