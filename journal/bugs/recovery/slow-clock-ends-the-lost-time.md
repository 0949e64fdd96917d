# One slow clock made a forced recovery pay timers twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** A shard was recovered from a keeper whose clock was an hour slow, while no worker ran and the only other keeper disagreed. Six timers that had paid in the lost commits paid again, under new keys.

**Cause.** The recovered leader's first entry ends the lost time. If no two machines agreed on the time, that entry took the leader's own clock. So those timers counted as not yet due, and got no mark of a rerun.

**Fix.** That leader takes office only once two machines bear out a time, and logs the entry in the same pass. Marking the work a second time, as a restore does, was not tried: short marks would have left for other shards by then.

**Test.** `a_recovered_shard_logs_nothing_by_one_slow_clock`.

**Cost.** A recovered shard serves nothing, not even reads, until two workers or two keepers agree on the time.
