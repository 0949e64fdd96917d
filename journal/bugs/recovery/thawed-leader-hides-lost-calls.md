# A thawed leader's last commits hid the calls that a recovery had lost

**Found by** an independent tester (a model), on real processes.

**How it showed.** A leader was frozen for 18 s under load. Its followers went on, and then lost their disks. `recover` listed no lost or half-done call, and each repeat credited its payee again.

**Cause.** The search and the lost time began 15 s before the log's last commit. But the leader logged a few more commits as it thawed, which were dated after all those that were lost.
The same dates shortened the marks on reruns, and a timer that such a commit had set could get no mark at all.

**Fix.** A leader logs a witnessed time only once an entry that it proposed after that time is proven. Every later leader has that entry, so all lost commits follow the time.
The search and the marks count from it, and no longer from any row's own date. Timers count as due earlier by as much as the last commit lies after it. A backup holds only proven entries, so a restore still goes by its last commit.

| Option | Result |
| --- | --- |
| Use the logged time as it was | Not built. A thawed leader can log that too. |
| Have a leader that has stalled log nothing | Not built. It cannot notice every stall. |

**Cost.** A shard that is in use logs one more small item a second, and an idle one two entries in ten minutes.
If the log ends within a second of the first commit after an idle time, up to ten minutes count as a freeze, and the timers that are due within them are marked.

A log with no logged time, such as one of release 0.5, counts from [its last proven commit](standing-order-is-withheld-after-an-upgrade.md).

**Tests.** `a_thawed_leaders_last_commit_hides_no_lost_call` and `a_standing_order_that_a_thawed_leader_has_set_does_not_pay_for_the_time_of_the_freeze`.
