# One machine's clocks

## The problem

A keeper and two workers shared a machine whose clock jumped 8 days, and 12 of 60 seven-day timers fired. The leader asked
for two witnesses of its clock, and counted processes. Reading the code for the rest of that kind turned up four more ways in:

| Fault on one machine | What it did |
| --- | --- |
| Both clocks jump | Workers' last readings were carried forward by the leader's own monotonic clock, so honest witnesses "agreed". |
| The wall clock jumps and comes back | Copies checked the dispatch's clock, and handlers were given another reading, from the tape. |
| The wall clock is wrong under a prelude's worker and its keeper | Those two checked only each other. |
| The lead's monotonic clock jumps | A sleep ended early, and the handler's clock moved on to its planned end. |

The simulator's `clocks` cases showed the first and the reported one on the old code. A jump backwards alone did not fail there.

## Options for timers

| Option | Why not |
| --- | --- |
| Count machines in the leader, and no more | The leader is still its own judge. |
| Each replica compares the entry with its own clock | Applying would no longer be deterministic, and a replay would decide otherwise. |
| Every entry carries two readings | Entries need a time before any worker has joined, and most only date rows. |
| Fresh readings on demand | It adds a round trip to an effect's answer, or pings that the heartbeat already makes. |

Chosen (873bc09): an item whose time decides something carries a `WitnessedTime`, which is a timestamp and sealed readings from two
machines. A reading is a fact about the past, so it needs no extrapolation, and one honest reading bounds the timestamp. Heartbeats
come every 4 s and the bound is 5 s, so no new message was needed.

The turn's clock moved from each tape to the dispatch. That was planned as a saving of 33 bytes a step, and turned out to be the
fix for the second row too.

## Two wrong clocks, one after the other

With no worker in reach, keepers compare their own clocks four times a second. A test made each keeper's clock a month fast in turn, and hung in 2 of 20 runs:
the last reading of the one that had just been put right bore out the next, and a cut was dated a month ahead. The two were never wrong at once, so the product was at fault.

| Option | Verdict |
| --- | --- |
| Wait 5 s between the faults in the test | It passed 40 of 40, and hid the fault. |
| Compare only the answers to one question | Not built. One slow answer still spans both faults. |
| **Compare only clocks that ran steadily through one common moment** | **Chosen.** An answer repeats the moment of its question, so no delay can stretch that span. It passed 30 of 30 at a load of about 30. |

A keeper now needs two rounds for its first such time, which is 250 ms more. Workers' sealed readings are unchanged: a replica has only those, so two machines that are wrong alike within 5 s still count as two faults.
