# Restarts, repairs and moves are one operation

**The problem.** A replica can come back with an old disk, an empty one or a damaged one. It can fall
behind its leader's log, be outvoted by its peers, or have to move to another keeper. The `raft` crate
panics when a follower has lost entries that it acknowledged.

The options were weighed from the crate's source. Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Rejoin as a learner under a new ID | Every restart becomes two membership changes, which need a quorum. After a full power cut there is none, so that case needs a second mechanism. |
| Raft's snapshots and joint consensus for moves | With four voters, two verdicts are no longer a majority, so a proof would have to carry the configuration. |
| **Recover outside Raft** | The replica asks both peers where they stand, copies the best log, takes the highest term with its vote spent, and only then creates its Raft node. Raft never sees a follower that has lost anything. |

Raft's members are three *seats* that never change. Giving a seat to another keeper is the same as that
seat losing its disk, so moving a shard needed only an epoch on each message and a steward to choose.

**The price.** A restarted keeper waits for both peers, as the design requires. And while a seat fills,
its shard has no spare replica, which [understudies](#copying-before-the-move) keep short.

**What we got wrong.** The first version (`6bfa01e`) took a seat from a live keeper at once. We had seen
the window, an entry held only by the leader and the departing replica, and judged that it needed three
coincidences. The simulator lost an acknowledged commit through it at seed 11,560. Since `287eb38` a live
holder stops acknowledging, waits until both peers have its log on disk, and only then gives up its seat.

## Copying before the move

A seat used to be handed over first and filled afterwards. One crash at any time in the copy then
stopped the shard, because the new holder needs an answer from both peers.

| Option | Why not, or why |
| --- | --- |
| A Raft learner | It needs a fourth member, and so the membership changes that seats avoid. |
| Copy a snapshot, then hand over | The log that is written during a long copy would still be fetched with no spare. |
| **An understudy** | It runs the ordinary recovery in a loop, and nobody counts it. What it brings to its seat is an old disk, which the safety argument already covers. |

The stage is in the view, as a successor with no seat named. Had the holder simply waited for a word
from its successor, a restart would have kept it out for the rest of the copy: it could not know
whether its last life had resigned. The holder's resignation used to ride on the next census, up to a
second later, and now goes at once.

Writing the test for a long copy showed another fault. Only the source of a snapshot keeps the log that
follows it, but the receiver joined Raft straight away, and its leader could then ask for a second
snapshot. The receiver now fetches that log from its source first.

## The speed of a copy

A keeper that had lost its disk got 8 of 13 GB back in 90 s. A snapshot went one chunk of 128 KB a round
trip, which on a network with 4 ms round trips allows a shard 32 MB a second. Eight chunks are now in flight.
The source still reads one in each turn of its lane, and is a follower where there is one.

On one host that was not the limit. With 1.2 GB to copy, under `halvard` at 30,000 a second (one run each):

| Stores are synced in pieces of | Healthy after | p99 meanwhile | CPU of the thread that writes them |
| --- | --- | --- | --- |
| 256 KB | 23.7 s | 26 ms | 5.6 s |
| 8 MB (not kept) | 11.6 s | 48 ms | 6.0 s |

One thread writes every shard's rows, and waits for a sync after each piece. Its CPU time alone allows
about 220 MB a second, which is just what 13 GB in a minute would take.

## Telling a slow disk

| Rule | Result |
| --- | --- |
| Every sync over 10 ms for 300 ms (`127e65d`) | On a busy shared disk each keeper failed in turn, and shards changed leader about 3 times a second. |
| A moving average, 4 times that of both peers (`2b586bf`) | One sync of about 70 ms was enough. Healthy 16-second runs saw 1 to 15 hand-overs. |
| The *quickest* recent sync, 4 times that of both peers (`918079b`) | 0 to 4 hand-overs in 20-second runs. We did not find what causes those that remain. |
