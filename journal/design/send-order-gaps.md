# Closing the gaps in the replicas' check of order

Release 0.4 checked only that the one send before had left the queue, and [listed three gaps](../bugs/keepers/one-keepers-memory.md). The options were reasoned through, and none was timed.

## A send leaves its line out of turn

If B was parked or discarded while A waited, C could pass A.

| Option | Verdict |
| --- | --- |
| Link each send to the next too | Two more writes for every queued send. |
| Walk back from the line's end to find C | As long as the backlog, for each parked send. |
| B keeps its link until C leaves, and the check follows links past sends that have left | Chosen. A send with none before it costs nothing more. One that follows another costs three more lookups if it stays queued. |

Links are removed at an entry's end, so a run of n sends would follow n²/2 of them. The entry therefore remembers which sends have passed the check. The first draft stopped at such a
send without asking whether it had left, which let C pass a B whose turn was void for another reason. The script `abc|A!C` now holds that.

## Sends that a new shard takes before its handover

They could not join their lines on arrival, as the parent's rows still overwrite those. A second kind of line would cost every later send a lookup. So the entry that adopts the slots
links them, in the order of their keys, which is the order that its leader follows. Their keys start with the new shard's number, so it reads no inherited row.

## What remains

Sends that release 0.3 or earlier queued have no links, nor have those that are forwarded after a forced recovery. Bounces, outcomes and repairs are not checked.
