# A keeper that is reverted with its memory keeps its vote

**Fixed, unless the revert is by under 60 s and leaves no trace in either keeper.**

**Found by** an independent tester (a model), by reading. [The design](../../design/vote-records.md#machines-that-are-reverted-with-their-memory) had named the cases, and only those that are caught had tests.

**How it shows.** A and B confirm a deposit while C is cut off. B freezes, and A's machine goes back to a snapshot from before the deposit. A and C elect a leader, and answer with the old balance.

| The snapshot has | It also takes |
| --- | --- |
| A running keeper | Nothing |
| The vote record of the last process | `--vote-records`, and a hypervisor that moves the monotonic clock forward again |
| The vote record of an earlier process | The same, and C has not heard the later process |

**Cause.** A vote belongs to an incarnation, which lives in memory. The snapshot brings it back together with a disk that matches it.

**Fix.** [Vote records are gone](vote-records-lose-commits.md). For a running keeper, each packet states the least that its receiver's monotonic clock and count of packets can be.
A replica that is behind [draws a new incarnation](../../../docs/internals/replication.md#reverted-machines). A peer whose packets are late after a silence is not heard until it has passed that check.

A new incarnation alone still lost the deposit in the simulator. A reverted leader had logged new entries under the IDs of the forgotten ones, and then won a unanimous election with them.
So it also drops the entries of its own that no follower has acknowledged.

**Cost.** About 35 bytes in each packet between replicas. A suspended machine loses its votes, as at a restart. So do both peers of a machine whose monotonic clock leaps, which costs an election.
After a pause of over 0.5 s, the packets that waited are dropped and sent again.

**A second fix.** A hypervisor may put the clock forward again, and C may have heard nothing since the snapshot. From inside, A then seems to have stood still.
So a lane that has stood still for over 60 s gives up its votes before it handles anything (`set_time` in `crates/keeper/src/lane/mod.rs`).
The bound was 30 s at first, which kept three tests of a thawed leader in `testing/sim/src/purses/search_tests.rs` from reaching their case.
Such a freeze now costs what a restart does. If the third keeper died as it began, or both survivors were frozen, their shards wait for that keeper or for `recover`.

**What remains.** A revert passes if it loses under 0.5 s, or under 60 s with the clock put forward while C hears nothing.
By reading, so do the entries of a reverted leader that is restarted before it has heard any peer. No test shows that.

**Why no rule ends all such cases.** Take the snapshot just before A acknowledges an entry. A acknowledges it, B confirms it and dies, and A is reverted at once.
A, C and every worker have then seen exactly what they would if B had died a moment earlier. That is one ordinary fault, after which they must go on.
Only a commit that waits for a third machine could tell the two apart, and then one dead keeper would stop every commit.

**Tried, and not kept.** We ran all the simulator's scripts with 0.5 s in place of the 60 s, twice. That cures the script that is expected to fail, in which about a second is lost.
But `a_leader_that_is_only_busy_keeps_its_place` fails, and so does `a_dead_keeper_is_given_up_although_the_directory_keeps_changing_leaders`, where the dead keeper is never replaced.
Stalls of up to 12 s have been seen on a busy host. One of them beside one dead keeper would stop a shard until an operator came. To wait only until the third keeper has been heard stops in the same runs.

**Not tried.** Workers could vouch for a keeper's age as its peers do. That would shorten the 60 s to about the 4 s between pings, but elections would then wait for workers.

**Tests.** `testing/sim/tests/cases/reverted_machines.rs`. `a_keeper_whose_long_revert_is_hidden_has_no_vote_although_its_peer_was_away_all_along` lost the deposit without the second fix.
The last shows what remains, and is expected to fail. The first rule's own tests are in `crates/replication/src/replicator/reverts.rs`.
