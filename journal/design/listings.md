# Listings and exports of states

Users could not find a type's entities, and the only export copied every ID and history page under an admin's token.

States are stored by a hash whose seed differs between replicas, so no position in a store can be a cursor. These options were weighed, and only the last was built:

| Option | Why not |
| --- | --- |
| An ordered index of names | Memory for every entity, and work for each payment that creates one |
| A scan for each page | Quadratic: 10,000 scans for 10 million names |
| A listing from a cut | It dies with its keeper |
| A background scan that sorts the next 16 MiB of names, kept as a cache | Chosen. The cursor is only a name |

An atomic call can be acknowledged before the entity that it creates has a row. So a shard also names its lent and delegating entities that lack one, and the client reads those.

An export is a backup's cut with a filter. Sends are scanned before states, so the first page runs the backup's own check of the cut. That check moved to the `cut` crate, since `backup` depends on the server and the HTTP API could not use it.
The price of the filter is that the rows cannot be added up against the shard's proven sum.

## What a second reader found

| Found | How | Mend |
| --- | --- | --- |
| An export asked of a leader that was cut off lacked acknowledged commits | The code compared terms as a backup does, but left out the backup's roll call of the replicas. Pausing the leader did not show it in 24 tries. Cutting it off gave 9 stale exports of 27 | Both use `extent::is_current` |
| The first page held every queued send, and for a rare type waited for a whole scan | Reading: it went on until each shard's first state | A shard's scan has an opening, with only the streams and the calls under way. Queued sends come in pages |
| Python's `list` failed without a prefix | Its only test had one | An empty prefix means all keys |
| A prefix that was not UTF-8 was listed as another | `prefix=%ff` | Such parameters are refused, on every route |

The opening still scans a shard's metadata, and has each unacknowledged batch and each decided part. Those are what the check of the cut needs.

## Why a listing was slower than an export

Listing 10 million names took 30 s, and exporting them with their states took 8 s. A scan of all states took only 0.4 s, so the pages were the cost.
Each had 1,000 names, and logged a barrier in every shard. Only the start of a scan needs one. All runs were on a host with a load average of 95 to 180, so small differences mean nothing.

| Over HTTP | 100,000 names | 10 million, one run |
| --- | --- | --- |
| At first | 296 to 342 ms | 35 s, and 30 s by the command line |
| No barrier for a page | 181 ms, one run | 44 s, and 22 s by the command line |
| Also 10,000 names a page | 64 to 71 ms | 12 s, and 28 s by the command line |

The last two runs on 10 million came just after a restart, and vary too much to rank the steps.

Beside 5,000 deposits a second on 100,000 accounts, with pages of 1,000, one run each: the p99 was 34 ms alone, 39 beside listings by prefix, 49 beside whole listings and 37 beside exports.
The rate held. Whether they cost latency on a quiet host is open.
