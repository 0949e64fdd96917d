# After a recovery from a disk of release 0.5, standing orders never paid again

**Fixed unless the shard has no proven commit of its own.**

**Found by** reading the code. [The fix for a thawed leader's timer](thawed-timer-pays-with-no-logged-time.md) caused it.

**How it showed.** The disk that survived had last run under release 0.5. Every timer of its shard got the mark of a rerun, and every payout of a standing order was `unknown` from then on.

**Cause.** That release logs no time, so the lost time counted from 1970. The log's last commit is no safe bound, as a replaced leader may have made it after all that was lost.

**Fix.** A replica notes how far its feed is proven when it gets the order to recover, before the forced election proves the rest. As the leader it logs that place, and a shard with no logged time counts from the commit before it.
Every later leader had that commit, so all that is lost comes after it. The leader gives only the place, and the time is one that a crew has borne out.

**Cost.** Protocol 8 has one more log item. The time for which such a shard was idle counts as lost.

**What is left.** The lost time still counts from 1970 if the shard has neither a logged time nor a proven commit of its own, or if the replica restarts or loses the lead between the order and its first entry. That withholds payouts, and repeats none.
For the first case, nothing gives a safe bound: an entry's time is one clock's, a send has no time, and other shards' logs may reach past the lost commits.

**Tests.** `a_log_of_release_0_5_counts_the_lost_time_from_its_last_proven_commit`, `a_recovery_counts_from_the_last_proven_commit_if_no_time_was_logged` and `a_thawed_leaders_last_commit_hides_no_lost_call_if_no_time_was_logged`.
`known_issue_the_time_before_a_shard_with_no_logged_time_began_does_not_count_as_lost` shows what is left.
