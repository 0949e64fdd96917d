# A forced recovery counted on an archive that was lost too

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two disks and the archive were lost. After `recover` and `retention --no-archive`, five of six payouts went out again. With an older copy of the archive in its place, they did so right after `recover`.

**Cause.** If the cluster had an archive, a recovery left the open effects pending and the services running. It counted on the archiver to notice forgotten commits, which takes the archive as it was at the loss.

**Fix.** A recovery counts on no archive. It always makes the open effects `unknown` and pauses the services.

The tester's cure was to do that only once the archive is given up. It was not taken, as it misses the older copy. The recovered log has forgotten the same cuts, so nothing can tell that copy from the original.

**Tests.** `an_archive_spares_neither_the_open_effects_nor_the_work_that_runs_again` and `a_forced_recovery_repeats_no_archived_payout_and_hides_none`.

**Cost.** With an intact archive too, an operator now settles the effects that were open, makes by hand those that were never sent, and resumes the services.
