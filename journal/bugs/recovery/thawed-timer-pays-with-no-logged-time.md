# A thawed leader's timer paid again if the recovered log had no logged time

**Found by** reading the code.

**How it showed.** In a test of the shard: a leader of release 0.5 logs a timer as it thaws, and 0.6 recovers from that log. The timer pays, although the next leader's has paid already.

**Cause.** Timers count as due earlier by the time from the last logged time to the last commit. With no logged time, that was taken to be nothing.

**Fix.** It then counts from 1970, as the lost time does, so every timer of such a log is a rerun. To make that rare, a split's child keeps the time that its parent had logged before the fork.

**Cost.** If the one disk that survives has commits, and was last used by release 0.5, all its shard's standing orders were withheld until they were set anew. [A later fix](standing-order-is-withheld-after-an-upgrade.md) ends that.

**Tests.** `a_thawed_leaders_timer_does_not_pay_if_its_log_has_no_logged_time` and `a_child_with_no_logged_time_counts_the_lost_time_from_its_parents`.
