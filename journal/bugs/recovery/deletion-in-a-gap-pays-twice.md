# A deletion that fell in a gap of the archive paid twice after a restore

**Found by** an independent tester (a model), on real processes.

**How it showed.** A deletion handler paid after a delay, and its deletion committed just before a forced recovery, while the archive was down.
After a restore to before the deletion, the operator closed the conflicts and resumed the bank. The payouts went out again, under new keys.

**Cause.** A restore runs the handler again. Its late effects were known as repeats only by the deletion's cause, and only the deletion's log entry has that.

**Fix.** A replacement marks every repeated deletion as a `Rerun`, so no effect that it leads to is sent. The mark reaches from the cut to the last effect that may have been sent,
or with `--ignore-later` to the last cut. If the archive shows no later effect, there is no mark.
Storing the cause with the deletion would keep a deleted entity's key for ever. Marking only those with no cause would miss a first deletion in a gap when the log has a second.

**Test.** `later_deletions::the_timer_of_a_deletion_that_fell_in_a_gap_does_not_pay_again`, in the `backup` tests.

**Cost.** An effect that such a deletion leads to within that time is `unknown` even if the old cluster never sent it. No format changes.
