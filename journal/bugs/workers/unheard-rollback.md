# A rollback or a quarantine was confirmed, and some keepers ignored it

Models that tested the fix in [bugs/interfaces/stale-policy.md](../interfaces/stale-policy.md) found it. Keepers that could not hear the directory went on running the withdrawn build, or using the quarantined machine, after the command had succeeded.

**Cause.** Shards logged only the policies of services and handlers. The scheduler took builds and quarantines from its keeper's view, whatever its age.

**Fix.** The logged policies now hold the choice of builds and each machine's trust. `activate`, `try`, `rollback` and `quarantine` succeed only once every shard has logged them. A lane has one scheduler,
which follows the newest of what the lane's leaders have. A build that takes over by itself raises no revision, since after a recovery it would then outrank an operator's lost rollback.
A release is not logged: a keeper that misses one only avoids a machine for longer.

**Cost.** While a shard is down these four commands take effect elsewhere, but exit 75. A keeper that is cut off, and whose view lists no worker of the chosen build, runs no handlers until it hears of some.

**Tests.** `keepers_that_never_heard_of_a_rollback_do_not_run_the_withdrawn_build` and `keepers_that_never_heard_of_a_quarantine_do_not_use_the_machine` in the simulator.
