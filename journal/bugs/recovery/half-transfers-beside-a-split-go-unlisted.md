# Half transfers went unlisted if a split's child outlived two shards' commits

**Found by** the simulator: seed 880000175 of `--spare`, at `e358f78f`.

**How it shows.** Shards 0 and 1 are both recovered from one disk, which is from before shard 1 split. The child survives on a fourth keeper. Four transfers between its accounts and shard 0's
keep only one half, and no lost range covers them.

**Cause.** A lost range is found by comparing the two ends of a stream. Here both ends have forgotten the same sends, and only the child's states have their halves.
The salvage lists a range for the parent's sends to itself, and none for its streams with other shards.

**Fix.** At the release, a parent tells its child where all its streams ended. Each shard notes where a recovery has left its own. A salvage tells every other shard
the positions that only the child remembers, and one that has lost commits at the same time lists those that it lacks too, in each direction.

**Rejected.** A line for every stream of the parent. It would count again what the comparison of the two ends lists.

**Cost.** A recovered shard keeps one small row for each other shard. A child that split off under release 0.5 knows no positions, and the parent's one line then covers any send of the child's entities.

Release 0.7 [lists one line with no count](grandchild-that-no-view-shows.md) instead.

**Test.** `half_transfers_are_listed_if_only_a_child_has_kept_what_both_ends_have_lost`. The seed has taken another course since `700d55da`.
