# A cluster that was once restored could not drain a dead keeper

**Found by** a model that tested [the fix for migrated and restored shards](founding-without-a-keeper.md), which caused it. No release had it.

**How it showed.** A keeper of a restored cluster died, and one of its shards was then to split. Neither the split nor `node drain` ended in 40 s, and `node remove` was refused, also after the split was cancelled.
Only `recover --accept-data-loss` freed the keeper.

**Cause.** The balancer moves no shard that may have restored rows until it has a leader. It took every shard of a restored cluster for one, also a child that was placed later and could not be founded without a move.

**Fix.** The restored view records the backup's last shard. An unstarted child that came after it moves like any other.

Letting every unstarted child move was rejected: one that is in a backup may already own its slots.

**Cost.** Up to four bytes in the view.

**Test.** `a_child_leaves_a_dead_keeper_of_a_restored_cluster_unless_it_was_in_the_backup` in the balancer.
