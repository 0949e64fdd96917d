# After a rollback to before the archive began, a restore hid a payout

**Found by** an independent tester (a model), on real processes.

**How it showed.** A payout was made, the archive was turned on, and all disks went back to before both. A restore that kept the books as they were said that no effect was missing. The caller's repeat paid again.

**Cause.** The search for forgotten effects goes back to a base that precedes the loss. If there was none, it gave what it had found as if that were all. It also passed over a time in which the archive had been given up.

**Fix.** That restore is refused in both cases, and names the cut that keeps the forgotten commits. Nothing else was tried.

**Test.** `disks_from_before_the_archive_began_leave_one_choice_and_the_restore_names_it`.

**Cost.** It is refused too if the disks went back to between the archive's start and its first base, although no effect went out then. `--ignore-later` gets past the refusal.
