# Nothing shows that an erasure is late

**Found by** an independent tester (a model), by reading.

**How it showed.** An erasure can wait for a leader, for room or for a held log, and the only sign was a line of the log that did not come.

**Cause.** No status or metric read a shard's deletions, or a replica's purge.

**Fix.** Each replica reports whether its files may have a deletion that is older than `--erase-within`. `status` warns, and the alert `ErasureLate` fires after an hour.

**Cost.** A new replica rewrites its files for the shard's last erasure, and counts as late meanwhile.

**What is left.** Each new leader starts the search again. A cursor in the log would not help, as each replica scans in the order of its own hashes.

**Tests.** `a_replica_says_that_an_erasure_is_late_until_its_files_are_purged` in the simulator, and `deploy/alerts.test.yaml`.

`known_issue_an_erasure_ends_although_no_leader_lasts_for_a_whole_search` is expected to fail.
