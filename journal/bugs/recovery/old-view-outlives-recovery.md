# After `recover`, the keeper that turned up replaced the recovered view

**Found by** a model that tested release 0.3.

**How it showed.** The keeper that had been given up booted again, with a higher version than the recovered view. A pause from after the recovery was gone within 4 s, and the bank was paid. If the cluster had
moved to new keepers meanwhile, those deleted all their replicas.

**Cause.** A forced recovery of the directory handed the lost version numbers out again.

**Fix.** The view counts the directory's forced recoveries. The first entry after one takes the newest view that the leader has heard of, and moves the version on to the next multiple of 2^32. No later entry takes a keeper's view.
While the directory has no leader, its keepers compare views with every other keeper every 150 ms. [The fix for a rehearsal's view](rehearsal-view-spreads.md) keeps any view from deleting data.

**Rejected.** Ordering views by recoveries and then by version gives the same order, but every client and every cancellation of a split would have to compare both. Merging a late keeper's view was rejected too: its placements are those that the
operator has given up.

**Cost.** A move that only keepers which were down during the recovery know of is no longer taken up when they return. Their replicas are kept.
A split was lost in the same way, until [its parent was made to order it again](recovery-forgets-a-split.md).

**Tests.** `a_view_from_before_a_recovery_does_not_replace_a_later_one` in `testing/sim/tests/cases/views.rs`, and `the_directory_counts_each_change_and_takes_a_keepers_view_only_after_a_recovery` in `crates/shard/src/tests/items.rs`.
The second replaces a test that expected the higher version to win.
