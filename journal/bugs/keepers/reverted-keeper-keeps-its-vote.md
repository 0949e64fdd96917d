# A keeper that is reverted with its memory keeps its vote

**Fixed, unless the revert leaves no trace in either keeper.**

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

**What remains, and why.** The hypervisor may put the clock forward again, and C may have heard nothing since the snapshot. A and C then see exactly what they would if A had been paused and B had confirmed nothing.
No rule between those two can serve in one run and wait in the other. A revert by under 0.5 s passes too.
By reading, so do the entries of a reverted leader that is restarted before it has heard any peer. No test shows that.

**Tried, and not kept.** We had each replica give up its vote once its process had stood still for over 0.5 s, which is how a hidden revert looks from inside. That cured the script.
But `a_leader_that_is_only_busy_keeps_its_place` failed, and so did `a_dead_keeper_is_given_up_although_the_directory_keeps_changing_leaders`, where the dead keeper was never replaced.
One pause beside one dead keeper would stop a shard, and a revert by under 0.5 s would still pass. To wait only until the third keeper has been heard stops in the same runs.

**Tests.** `testing/sim/tests/cases/reverted_machines.rs`, of which the last shows what remains and is expected to fail. The rule's own tests are in `crates/replication/src/replicator/reverts.rs`.
