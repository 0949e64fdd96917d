# After an archive was lost, no backup could hold newer archived history

**Found by** an independent tester (a model), on real processes.

**How it showed.** An archive was lost and another was begun. `backup` failed from then on, and `--without-archived-history` left out the new, sound spans too.

**Cause.** A backup copied all archived spans or none, and the shards go on naming the lost ones.

**Fix.** `--without-lost-history` copies each origin's spans after the last one that cannot be read, and names the rest.
It is a flag because the command cannot tell a lost archive from one that is down, and a scheduled backup must not leave history out unasked.

**Test.** `whole_history::after_a_lost_archive_a_backup_can_hold_the_history_of_the_next`, in the `backup` tests.

**Cost.** With the flag each copied span is read twice. Sound spans before a lost one are left out too, as the pages on a shard's disks can have no holes.
