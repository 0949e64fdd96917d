# Keepers that are restored one by one with `--copy` can refuse each other

**Open. Found by** an independent tester (a model).

**How it shows.** The running cluster deletes an entity between two of the restores. All of them succeed, and the keepers then exit, as they start from different backups.

**Cause.** Each restore applies the deletions up to whichever cut is the last at that moment.

**Why it stays.** No fix has been coded. The restores share only their flags and the archive, to which a copy must not write, as it may have only the right to read.
Any cut that follows from those flags alone can be older than a deletion, and the copy would then bring that entity back. So the operator would have to name the cut, by a new flag. Nothing is lost or answered wrongly meanwhile.
The manual's way round is to restore once, and to give the keepers a backup of that copy.

**Test.** `known_issue_each_keeper_of_a_copy_of_a_running_cluster_gets_the_same_deletions` is expected to fail.
