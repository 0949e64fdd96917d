# After a restore, the timer of a withheld effect's handler paid again

**Found by** an independent tester (a model), on real processes.

**How it showed.** An operator withheld and settled a payout that the old cluster had made. Its outcome handler set a timer of 22 s, whose payout went out a second time under a new key.

**Cause.** The handler's mark counted from the withholding. It lacked the time for which the old cluster had gone on after the cut.

**Fix.** A restored shard stores the time of its cut and that of its start, and the mark includes the time between them. The effect's detail no longer blames a forced recovery alone.
Counting from the cut until now was not built: a withholding a year after the restore would then stop a standing order for a year.

**Test.** `a_withheld_effects_timers_are_in_doubt_for_as_long_as_the_old_cluster_may_have_gone_on`.

**Cost.** Version 8 has one more log item and one more row. Any later withholding in a restored cluster doubts its handler's timers for that much longer.

**What the first fix got wrong,** as another tester found. A second restore replaced the first one's lost time, and the timer paid again. The two are now added up, so each restore lengthens the doubt for good.
`a_second_restore_keeps_the_time_that_the_first_one_lost` shows it.
