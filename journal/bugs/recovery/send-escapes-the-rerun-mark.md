# Some of a backup's work escaped the mark of a rerun, and paid again

**Found by** an independent tester (a model), who tried [the new marks](withholding-frees-more-payouts.md) on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| In one of three restores of a backup, 6 of 76 payouts were `pending`, and were paid again. | The sends that an entry takes get their rows at its end, so an item that marks all rows missed them. A forced recovery had the same gap. | Both items first give those sends their rows. A restored shard also marks what it takes before its takeover, as a part of an atomic call commits at once. |
| With a clock that was an hour fast where `backup` ran, a standing order paid 4 of 5 lost payouts again. | The lost time began at that one clock's reading. | It begins no later than the shard's last commit or logged time, as a recovery's does. |

**Cost.** Up to ten minutes of a shard's idle time count as lost, or all of it for a backup of release 0.5 or earlier. A restored cluster looks one more row up for each batch of sends.

**Tests.** `a_send_that_is_taken_in_the_entry_that_marks_the_reruns_is_one_too` and `a_backup_that_a_fast_clock_has_dated_hides_no_lost_time` in `crates/shard/src/tests/restores.rs`. The case of a part has none.
