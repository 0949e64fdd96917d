# With an archive, a forced recovery paid twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** A timer debited 700 and sent to another shard, which issued a payout. The timer's commit was lost before it was archived. After `recover`, the timer fired again, and the bank paid under two keys.

**Cause.** With an archive, a recovery marked no work as a rerun, as the archive has the claim of every effect that was sent. But the first run's effect had survived on the other shard, and was sent later.

**Fix.** A recovery marks open work with or without an archive, the outcome handlers of open effects included. The archive spared only the open effects themselves, [until that proved wrong too](lost-archive-recovery-pays-twice.md). Nothing else was tried.

**Test.** `an_archive_spares_neither_the_open_effects_nor_the_work_that_runs_again`.

**Cost.** After a recovery with an archive, an operator now settles the effects of such work, even if they were never sent.
