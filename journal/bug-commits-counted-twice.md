# `committed_total` counted commits that never happened

**Found by** a model that compared the metric with the accounts' versions while keepers were cut off: 6,952 were counted for 6,892 commits.

**Cause.** A leader counted when the copies agreed, before the entry was logged. A deposed leader's work was counted, and then counted again by its successor. `declined_total`, `failed_total` and `rejected_total` did the same.

**Fix.** Applying an entry tallies its endings. The keeper that led in the entry's term counts them when the entry is stored, whether it still leads or not.

Counting when a leader proves an entry was rejected: the next leader proves its predecessor's last entries too, and cannot know whether those were counted.

**Cost.** Four integers for each entry in the overlay.

**Test.** `a_commit_is_counted_once_although_its_leader_is_deposed` in `testing/sim/tests/cases/counters.rs`.

## Open: a leader that never sees its last entries stored

If it comes back through a snapshot, or its replica is removed first, nobody counts the endings that it had in flight. A snapshot does not say where a term ended. An exact count would have to be a replicated row, which
would make it a shard's total over all time, and not a counter of one keeper's process. The count is now never too high.

`a_commit_is_counted_although_its_leader_comes_back_through_a_snapshot` shows it, and is expected to fail.
