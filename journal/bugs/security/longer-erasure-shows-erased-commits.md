# Raising `--erase-within` shows a deleted entity's archived commits again

**Open. Found by** an independent tester (a model), by reading, and then shown on real processes.

**How it shows.** The feed gives archived commits of a deleted entity that it had given as erased, until they are older than a quarter of the new time.

**Not yet tried.** A fix needs a new question in the protocol.

**Test.** `known_issue_an_erased_commit_in_the_archive_stays_erased_if_erasures_are_given_longer` is expected to fail.
