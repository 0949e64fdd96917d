# Nothing shows that an erasure is late

**Found by** an independent tester (a model), by reading.

**How it showed.** An erasure can wait for a leader, for room or for a held log, and the only sign was a line of the log that did not come.

**Cause.** No status or metric read a shard's deletions, or a replica's purge.

**Fix.** Each replica reports whether its files may have a deletion that is older than `--erase-within`. `status` warns, and the alert `ErasureLate` fires after an hour.

**Cost.** A new replica rewrites its files for the shard's last erasure, and counts as late meanwhile.

**Tests.** `a_replica_says_that_an_erasure_is_late_until_its_files_are_purged` in the simulator, and `deploy/alerts.test.yaml`.

## Each new leader began the search again

A search takes a minute for each gigabyte, so a shard whose leader changed more often never ended one. In the simulator, with 38 MB of states and each keeper cut off in turn for 1.3 s, no erasure ended in 60 s.

| Option | Verdict |
| --- | --- |
| Log a cursor | Each replica scans in the order of its own hashes, and a scan is believed only if one whole pass adds up. |
| Have every replica search all the time | It triples the reading of every erasure, for a rare case. |
| Keep the search in the replica, paused while it does not lead | Chosen. At worst each replica reads its rows once. |

A search keeps each item until its entry is proven, and gives the others again in its next term. It lists only deletions that are proven. One that left the log and came back would have had its rows ignored, and yet be ended.
A paused search is dropped once another erasure has ended or the shard's slots have changed, as its scan keeps the files that must be purged. A keeper that restarts still begins again.

**Tests.** `an_erasure_ends_although_no_leader_lasts_for_a_whole_search` in the simulator, and `a_search_goes_on_over_many_terms_and_gives_its_lost_items_again`.
