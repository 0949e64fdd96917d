# A shard stays down after disks are lost just as it moves

**Found by** the simulator at `72d53c2a`. Neither seed has been shown on real processes.

| Seed | How it shows |
| --- | --- |
| 130074441 | A leader demotes the voter that a move replaces. 23 ms later every keeper loses power, and that leader comes back on an empty disk. The shard never has a leader again. |
| 130078239 | A leader loses power 4 ms after it has promoted a move's newcomer. Another takes office, and then it and a second keeper lose their disks. A forced recovery is ordered every second, and never ends. |

**Why it stayed open.** The causes were not found, and either may be the simulator's own. Both fail a check of progress. They have no test but their seeds: `twinrun-sim --seed N -v`.

**Closed** in 0.5. In the first seed the newcomer's log synced slowly. It installed a snapshot, acknowledged that as durable, and was listed under a disk ID that the power cut then lost with its ballot.
So two of the electors' disks counted as replaced. A follower now acknowledges nothing as durable before its ballot is. Test: `a_power_cut_and_one_lost_disk_in_a_move_need_no_recovery`.

The second seed passes with [the planned recovery](../../design/recovery-roll-call.md). Its cause was not traced, and the new operator changes the seed's course.
