# `committed_total` counted commits that never happened

**Found by** a model that compared the metric with the accounts' versions while keepers were cut off: 6,952 were counted for 6,892 commits.

**Cause.** A leader counted when the copies agreed, before the entry was logged. A deposed leader's work was counted, and then counted again by its successor. `declined_total`, `failed_total` and `rejected_total` did the same.

**Fix.** Applying an entry tallies its endings. The keeper that led in the entry's term counts them when the entry is stored, whether it still leads or not.

Counting when a leader proves an entry was rejected: the next leader proves its predecessor's last entries too, and cannot know whether those were counted.

**Cost.** Four integers for each entry in the overlay.

**Test.** `a_commit_is_counted_once_although_its_leader_is_deposed` in `testing/sim/tests/cases/counters.rs`.

## A leader that never saw its last entries stored

A model showed in the simulator that nobody counted the endings which a deposed leader had in flight, if it came back through a snapshot or its replica was removed first. Neither said where its term had ended.

Each replica now remembers the last entry that it stored of each of 64 terms, and sends that list with a snapshot and with a discharge. The deposed leader counts its pending entries that the list covers.
The list is not saved, so a source that has restarted may lack the term. The count is then too low, as it is after any restart. A replicated row would be exact, but would
make the metric a shard's total over all time, and not a counter of one keeper's process.

It costs up to 1 KB for each chunk of a snapshot. The tests are `a_commit_is_counted_although_its_leader_comes_back_through_a_snapshot` and `a_commit_is_counted_although_its_leaders_replica_is_removed`.
