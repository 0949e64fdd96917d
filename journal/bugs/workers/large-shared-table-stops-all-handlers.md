# A large table of shared data stopped every handler

**How it showed.** An independent tester (a model) brought shared data far past its 8 MiB limit in three ways. After a restart every handler of every type got 503, deletions included.

| Way | Stored | Cause |
| --- | --- | --- |
| A build that does not declare the type writes it | 48 MB | The worker asked the build whether the type is shared, while shards ask their table. |
| 1,800 writes at once | 97 MB | Each was judged on a table that lacked the others. |
| A type that has entities on 12 shards is declared | 78 MB | Each shard judged only its own part. |

Each lane then put the whole table on its keeper's one link to a worker. The link drops what passes 32 MiB, the worker said that it lacked the table, and the lane sent it whole again.
The tester also suspected deleted entities that a late posting fills, but those have no copy.

## The limits

`SharedTable::limit_passed_by` is now the one judge. It counts only copies that grow, so shrinking and deleting always work. A worker asks it for each write to a type that the table lists, and for the sum of an atomic call.

| Option for concurrent writes | Verdict |
| --- | --- |
| Replicas fail the write when they apply it | No. The run's later steps would be void, and a void item deposes the leader. |
| Each shard owns a fixed part of the limit | No. It is exact, but leaves one of 100 shards 80 KiB. |
| One growing write at a time for each shard | No. One shard that is down would keep all further writes from the others. |
| **A leader logs growth only if there is room for every shard to add as much as it has on its way** | **Chosen.** |

A write that finds no room waits for the earlier ones to spread and runs again, so it is still the crew that fails it. One write may always be on its way, or the last room could never be used.
So the limit is not exact. Shards that hear each other pass it by about one write or atomic call each. A shard that hears nothing from the others can add more, but never takes its own table past the limit.

A shard that copies a newly declared type now waits until its copies have spread, and then judges the whole table. The last to do so has seen all copies, and no reader runs before its word.
The copies go by the same rule as writes. At first they went 64 at a time, and on 12 shards that flood left the tester's reader with no answer for 40 s.
To judge in each shard when the type settles was rejected, as one shard could then serve readers while another had stopped copying.

## The link

A table goes in parts of 256 KiB. Nothing but a ping follows a full part until the worker has answered a ping behind it, and the worker is drawn for no new work meanwhile.
Pings are repeated already, so this needs no new message or timer. A lane has at most one part on a link, so a table of any size arrives. Each lane still sends its own copy.
