# A shard stays down after disks are lost just as it moves (open)

**Found by** the simulator at `72d53c2a`. Neither seed has been shown on real processes.

| Seed | How it shows |
| --- | --- |
| 130074441 | A leader demotes the voter that a move replaces. 23 ms later every keeper loses power, and that leader comes back on an empty disk. The shard never has a leader again. |
| 130078239 | A leader loses power 4 ms after it has promoted a move's newcomer. Another takes office, and then it and a second keeper lose their disks. A forced recovery is ordered every second, and never ends. |

**Why it is open.** The causes were not found, and either may be the simulator's own. Both fail a check of progress. They have no test but their seeds: `twinrun-sim --seed N -v`.
