# A backup took an archive that was only down for lost

**Found by** the developer of that flag, by reading, and then shown on real processes.

**How it showed.** With `--without-lost-history`, a backup that was taken while the archive's volume was away left all archived history out, and exited with 0.
A restore with `--copy` did the same with a span whose read failed once.

**Cause.** Any failed read of a span counted as its loss.

**Fix.** A span is lost only if the storage answers that its object is missing, or gives it damaged. A keeper says so only if its place also has the archive's `identity` and the last cut that was logged. Any other failure fails the command.

**Cost.** An archive that is lost whole must be given up, and another begun, before the flag helps. `--without-archived-history` gives the same backup meanwhile.

**Tests.** `while_the_archive_is_lost_a_backup_is_made_only_if_it_is_told_to_do_without`, and `a_span_whose_read_fails_is_not_lost` for a restore.
