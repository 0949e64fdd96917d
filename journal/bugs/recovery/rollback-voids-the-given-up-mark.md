# Disks that were rolled back to before `--no-archive` paid twice, and made a restore trust the archive again

**Fixed. Found by** an independent tester (a model), on real processes.

**How it showed.** The disks were copied while a timer was set. The archive was turned off, and the timer paid. The disks were put back, and the keepers started with `--archive`.
The timer paid again under a new key, `status` said nothing, and a restore listed no later effect.

**Cause.** Only a restore read [the mark](turned-off-archive-claims-all-effects.md). The keepers added the next cut, which released the effect and made the mark void.
The tester also saw, by reading, that a frozen keeper could finish one more cut after the order, with the same result for a restore.

**Fix.** Before the first cut after a restart, a keeper whose cluster still has the last cut's archive ID reads the mark. If that holds, it adds no cut, so effects wait and the mark stays.
`status` and the logs name the ways out: a restore with `--ignore-later`, or a repeat of the order. The mark also holds for one more cut of the same archive.

**Why only after a restart.** A rollback of disks needs one. A cluster that runs on is thus not stopped by a failed order or a rehearsal's.
A second mark, written once the order is logged, would not tell those cases apart: a rehearsal would write it too, and a crash could leave it out.

**Cost.** One read after a restart. If a cluster restarts within two cuts of a failed order or a rehearsal's, its effects wait until the order is repeated, and then for a new base.
For those two cuts a restore needs `--ignore-later`.

**Tests.** `disks_that_are_rolled_back_to_before_the_order_wait_until_it_is_repeated` and `a_cut_that_a_frozen_keeper_finishes_after_the_order_does_not_void_the_mark`.

**Limits, by reading.** Keepers that are all reverted with their memory to the very last cut have not restarted, so they do not read the mark. A damaged mark [counts as a whole one](../../design/one-hold.md).
