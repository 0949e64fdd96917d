# A restore from an archive that was turned off says that no effect is missing

**Open. Found by** an independent tester (a model), by reading, and then shown on real processes.

**How it shows.** The keepers restart without `--archive`, and `retention --no-archive` lets effects go. A later restore from the old archive lists no later effect, and its open work pays again.

**Cause.** The archive ends just as one whose cluster was lost. By the time that the policy is off, no keeper can write there.

**Not yet tried.** The order could be given while the keepers still have the archive, so that they mark its end. That would not cover an archive that is given up because it is out of reach.
Until then, the manual says to restore such an archive with `--ignore-later`.

**Test.** `known_issue_a_restore_from_an_archive_that_was_turned_off_knows_that_it_lacks_effects` is expected to fail.
