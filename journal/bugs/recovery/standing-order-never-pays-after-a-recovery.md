# After a shard with no commit was recovered, a standing order never paid again

**Found by** an independent tester (a model), on real processes.

**How it showed.** A split's child lost two disks before its first commit. A send that waited for it started a standing order, and 95 s after the recovery all 20 payouts were `unknown`, in a cluster that had been 10 s old.

**Cause.** [The mark on reruns](recovery-sends-payouts-again.md) counted the lost time from the shard's last commit, or else from 1970. An idle shard logged nothing, so its log looked like that of a replica that had fallen behind.

**Fix.** A leader logs a time that two machines bear out when it takes office, and every ten minutes. The lost time counts from that, and [no longer from the last commit](thawed-leader-hides-lost-calls.md).

| Option | Result |
| --- | --- |
| Count from the log's last entry | Built, and dropped. With no witness, an entry has its leader's own time. One fast clock could then shorten the lost time, which pays twice. |
| Count from the shard's founding or fork | Not built. A shard that is idle for a month would withhold for a month. |
| Log a witnessed time | Chosen. |

**Cost.** Protocol 8 has one more log item and row. Each shard logs one small item for each leader, and one in ten minutes.

**What is left.** Up to ten minutes of idle time still count as lost, and so does time in which no workers bore out a clock.
A disk with no logged time counts from [its last proven commit](standing-order-is-withheld-after-an-upgrade.md).

**Tests.** `the_time_for_which_a_shard_was_idle_does_not_count_as_lost` and the two after it, in `crates/shard/src/split/tests/reruns.rs`.
`the_leader_of_an_idle_shard_logs_the_time_from_which_a_recovery_counts` shows that leaders log the time.
