# An upgrade from release 0.1 did without the keeper that had the last commits

**Found by** a model that tested release 0.3.

**How it showed.** One keeper started the upgrade with an empty disk, and another 135 s late. After 120 s the shards served without the late one, and 6 of 40 balances of 1001 read 1000.

**Cause.** A migrated shard has no membership, and was founded like a new one. That leaves out a keeper that is being replaced, as the two that stay would know of an earlier founding.
They need not know of commits from before any founding.

**Fix.** A log that has entries and no membership needs the vote of every holder. That alone would not do if both keepers that stay are empty, as after a restore that left two out. So in a migrated or restored cluster
the balancer also moves no shard that has yet to start and has no leader. Marking migrated shards as started was rejected: the conversion of the view is logged, and must give the same bytes again.

The same mistake was in a new shard. Two founders could commit before the third had the founding's entry. If one of those two was then replaced and the other lost its disk, the third knew of no founding.
So the first voters are now promoted only once every founder holds that entry.

**Cost.** A migrated or restored shard whose keeper is gone for good waits for `twinrun recover`. So does a new one whose keeper dies for good between its vote and that entry.
In the scripted test of a cancelled key, the changed timing made a backup meet a hand-over, so that test now takes a second cut, as the real command does.

**Tests.** `a_keeper_is_replaced_before_the_founding_has_ended` in the model checker, with `model-inherited-log.patch` and `model-founding-unknown.patch`, and
`a_shard_with_inherited_data_stays_on_its_keepers_until_it_has_a_leader` in the balancer.
