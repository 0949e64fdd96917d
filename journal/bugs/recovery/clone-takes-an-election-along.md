# A clone took an election along when it ended (open)

**Found by** `every_promise_holds_while_a_keeper_runs_twice`, which failed once on a busy host, and in 1 of 29 repeats.

**How it shows.** Keeper A is paused for long enough to be demoted. C's clone boots, and B wins a unanimous election with it. The clone ends. Six of ten shards then had no leader, and `status` said that B's disk is from another run, or C's is old. Nothing is lost.

**Cause.** Only B still has that election. A and C cannot tell it from a keeper of a running rehearsal, so they [do not follow it](running-rehearsal-wins-idle-shard.md). C is in the very state of a keeper that has restarted on an old disk.

**Why it is open.** The two worlds have the same disks and messages, so a rule that healed this one would let a rehearsal take over a shard.

**Chaos.** It waited for a stop to end that the manual lists as a limit, and that the simulator's operator ends by the runbook. It now does as that operator does, only after a clone's episode, and only if the status has named that very keeper for 10 s.
The report counts the case, and the record must still show that nothing was lost. Of 100 runs since, all passed, and 2 took that step.

A model that checked the change called it less strict than before: chaos cannot see that the clone really joined an election, so another bug that had the same keeper named would be excused too. The simulator does check that.

**Test.** `a_clone_may_end_after_it_has_won_an_election_beside_one_keeper` in the simulator is expected to fail.

Its expected failure passes in 0.5, as [a home for each disk](../../design/home-of-a-disk.md) made it needless to doubt a running peer. A holder of the election that restarts before any peer has shown it can still wait.
