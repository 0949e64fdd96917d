# Raising `--erase-within` showed erased commits again

**Found by** an independent tester (a model), by reading, and then shown on real processes.

**How it showed.** An entity whose commits were in the archive was deleted and erased. After `--erase-within` was raised, the feed gave those commits whole again.

**Cause.** The archive is never rewritten, so keepers erase its commits as they serve them. They went by the present policy alone, and nothing recorded what an earlier one had erased.

**Fix.** A shard that logs a longer time records how far the old one had come. Keepers ask the shard for that and for its policy together, so no keeper's view can be ahead of the row.

**Tried.** A row for the latest deletion that an erasure had ended. An old commit is shown as erased as soon as its entity is deleted, so it would have come back until that erasure.

**Cost.** One row in each shard, and one more logged question for each answer from the archive. A time that was raised under release 0.5 has left no row.
The row has the leader's time, so a clock that is far ahead just then makes the feed erase deleted entities' archived commits early, until that time has passed.

**Test.** `an_erased_commit_in_the_archive_stays_erased_if_erasures_are_given_longer`.
