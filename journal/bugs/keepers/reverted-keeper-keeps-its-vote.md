# A keeper that is reverted with its memory keeps its vote

**Open.**

**Found by** an independent tester (a model), by reading. [The design](../../design/vote-records.md#machines-that-are-reverted-with-their-memory) had named the cases, and only those that are caught had tests.

**How it shows.** A and B confirm a deposit while C is cut off. B freezes, and A's machine goes back to a snapshot from before the deposit. A and C elect a leader, and answer with the old balance.

| The snapshot has | It also takes |
| --- | --- |
| A running keeper | Nothing |
| The vote record of the last process | `--vote-records`, and a hypervisor that moves the monotonic clock forward again |
| The vote record of an earlier process | The same, and C has not heard the later process |

**Cause.** A vote belongs to an incarnation, which lives in memory. The snapshot brings it back together with a disk that matches it.

**What to try.** In the first case A's monotonic clock has lost time against C's. Peers could note each other's monotonic readings, and a keeper that has lost time would draw a new incarnation.
That reads no wall clock. But a machine that was only suspended loses time too, so a suspension and one death would stop a shard.

If the hypervisor hides the lost time, A and C see exactly what they would if A had been paused since the snapshot and B had confirmed nothing. No rule between those two can serve in one run and wait in the other.
It takes a fact from outside the machine's memory, such as a hypervisor's generation ID. Removing `--vote-records` would end the other two cases, and one of [the replaced keepers'](../recovery/replaced-keepers-confirm-writes.md).

**Tests.** The three in `testing/sim/tests/cases/reverted_machines.rs` are expected to fail.
