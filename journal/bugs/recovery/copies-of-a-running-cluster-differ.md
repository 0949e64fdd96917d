# Keepers that are restored one by one with `--copy` can refuse each other

**Open. Found by** an independent tester (a model).

**How it shows.** The running cluster deletes an entity between two of the restores. All of them succeed, and the keepers then exit, as they start from different backups.

**Cause.** Each restore applies the deletions up to whichever cut is the last at that moment.

**Not yet tried.** A flag could name that cut. The manual's way round is to restore once, and to give the keepers a backup of that copy.

**Test.** `known_issue_each_keeper_of_a_copy_of_a_running_cluster_gets_the_same_deletions` is expected to fail.
