# The archive is called restorable although an object is missing or damaged

**Found by** an independent tester (a model).

**How it showed.** S3 answered one upload with 409 and stored nothing. In another run, one bit flipped in a stored piece of the log. Both times `status` went on saying
that the present could be restored, payouts went out, and every restore failed.

**Cause.** The library reports a 409 as "already exists", which was believed. And nothing but a restore ever read the log back.

**Fix.** "Exists" counts only once the object is found. Each piece of the log or of a base is read back before a cut names it. The archiver also scrubs the last base and all since.
It takes damage for a gap, so the existing rules hold effects and begin a base. A replica's news of the archive can now take back what was restorable.

Another tester found that the first scrub waited for ever at an object that gave a read error, as one in cold storage does. Ten such failures, each followed by a cut, now count as damage.
That alone was not enough with S3: the archiver's own read of the suspect took so long that another keeper took over, and began the scrub again. It now gives heartbeats meanwhile. Only a mock of S3 outside the project shows that part.

**Options.** Uploading the damaged piece again works only while the keepers still have that log. Beginning a base with no gap would let payouts go out that no restore could list.
The scrub only names a suspect, which the archiver reads again after its check for an outdated copy. Otherwise a volume that was swapped for a moment would cost a base.

**Tests.** `a_write_that_conflicts_with_a_failed_one_does_not_count_as_stored` and `a_damaged_or_missing_object_is_found_and_a_new_base_makes_up_for_it`.

**Cost.** Each upload is downloaded once, so a cut and its effects wait for one more round trip. The scrub reads at up to `--archive-base-rate`, and after its first hour rests an hour between passes.
One damaged object holds all effects until a new base is complete. Damage goes unseen until the next pass reaches it.
