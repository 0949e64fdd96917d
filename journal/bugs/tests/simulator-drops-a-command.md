# The simulator dropped an operator's command, and blamed the cluster

**Found by** the simulator, in 1 of 1,500 seeds: 920123, at `ab085ec`.

**How it showed.** A send stayed parked for a paused handler, although the operator had resumed it.

**Cause.** Before a backup, clients give up their calls, and the resumption was one of them. The operator repeated its commands only after a restore, and this backup failed.

**Fix.** It repeats the commands that were cut off if the backup fails. No check has changed.
