# An upgrade in the middle of a move left a shard with no leader

**Found by** a model that tested upgrades, in each of 5 runs that caught the moment, and once by chance.

**How it showed.** A cluster of release 0.2 was killed between a move's demotion and its end. All four keepers started with the new build, the newcomer on an empty disk. That shard never elected a leader, and `status`
said that an election "cannot be won if two disks are lost". No loss was seen. It does not happen if the move has ended, if the newcomer keeps its disk, or from release 0.3.

**Cause.** Release 0.2 could demote a voter before it had logged the move's placement. The membership that lists the newcomer as a standby then has the epoch from before the move. An empty newcomer refuses every candidate
with such a membership (`predates_joining`), as it may mean an earlier replica on that keeper. After a restart of all, an election needs every standby.

**Open.** With its disk gone, the newcomer cannot tell this membership from an old disk's. Letting it vote would weaken the rule that keeps [an old disk from winning](../keepers/called-off-move-forgets.md), and so trade a stop for a loss.
The upgrade's steps now say to let moves end first.

**Test.** `an_upgrade_in_a_move_that_was_not_adopted` in the model checker is expected to fail. `an_upgrade_in_a_move_that_was_adopted` differs only in that one entry, and passes.
