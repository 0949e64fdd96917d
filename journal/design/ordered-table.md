# The ordered table

**The problem.** Every timer was in the memory of three keepers until it fired, so a week of card holds could not be kept. [The design of cold rows](cold-rows.md) chose runs in key order, and ranges that are read by items of the log.
This page has what was built, and where that departs from the design.

## The files

The first draft had a second kind of layer, with its own files and its own list of changes. The saver, the mergers, forks, purges, the scrub and the manifest would each have needed a second case.
Instead an ordinary run has a key index in place of its hashes, and a list of changes has a tree in place of its hash table. The one function that passes over layers picks the order, so the rest needed only the table's name.

| How a cancellation finds its timer | Verdict |
| --- | --- |
| Read a block of every run | No. A table can have 14 runs at 4 million rows, and a split's child needs the same search for each row that it is sent. |
| A filter of 4 bits for each row, in memory | No. With the block index it is over a byte for each timer, and it still passes one absent key in seven. |
| One filter for each run, on the disk | No. A merge would hold it whole, which is 500 MB for 200 million timers. |
| **A filter of 240 bytes for each block, on the disk, with those of 16 blocks side by side** | **Chosen.** It takes no memory, and the page cache can keep the filters without the blocks. |

A filter covers the first nine bytes of each key. That is a prefix and a timer's ID, or a prefix and a due time. The index keeps only as much of a block's first key as tells it from the key before.

A read counts deleted rows towards its limit, and says where it stopped. Otherwise a stretch of cancelled holds would make one load as long as it liked.

## Timers

| The design had | What was built, and why |
| --- | --- |
| An outcome that cancels a distant timer waits on the leader for its rows. | **The commit leaves a note in the book, and a later item sweeps the rows.** A capture then waits for no disk. The parts of atomic calls and the deletions that a restore repeats commit by other paths, each of which would have needed that wait too. |
| A horizon divides the timers, and a load moves it on once a minute in every shard. | **The delay alone makes a timer distant, and the horizon is only a lower bound.** Setting a timer can move it back. A shard with no distant timers has no such row and logs no load, and one whose first timer is a week away logs none for a week. |
| A split copies the horizon. | **Each half has its own.** A parent that has released its slots still ships its changes, but loads only its own timers. A copied horizon would then have passed the child's, and they would never have fired. |
| A forced recovery loads all timers up to the end of the lost time, and marks them. | **The mark is kept, and each load applies it.** A restore of last week's backup would otherwise have put a week of timers into one entry. A timer that is set later, and is due within a mark's time, stays in the book. |
| `Fire` is void beyond the horizon. | **The leader holds such a timer back.** A commit in the same entry can move the horizon, and a void item deposes a healthy leader. The order of firing was already the leader's word. |

The horizon is an agreed row, so a leader that has lost its only timer still logs the load, and the other replicas then outvote it.

**A sweep names the timers of the next.** In the first version each replica began to read when it met the sweep, and every entry behind it waited for a few hundred searches.
Now the replicas read while the leader does, and the leader logs the sweep once its own read has ended.

**A trap.** A send that runs again after a recovery sets a timer with the ID that it had before. So the key of the row that finds a timer holds the timer's own key too, or writing it unread would break the shard's sum.
For the same reason a timer stays in the book if a note already cancels its ID.

The delay is logged by each leader whose setting differs from the shard's row. That item is also the gate of the version, and it lets the simulator make nearly every timer distant.

### What was measured

A debug build on one host set a million timers for the same moment on 100,000 entities, cancelled a tenth of them, and had a keeper killed and started again.

- That keeper's runs had 23,417 blocks, and their footers took 524 kB. From that, their index took about 0.7 bytes for each open timer. Dead rows can make it 2.5 times that, so these blocks were then doubled to 16 KiB. It was not measured again.
- Each of the other 900,000 timers ran exactly once, and none was left 54 s after they were due.
- 2,000 payments a second went on meanwhile, with no error and a clean audit. Their median took 0.9 s, against 40 ms before the timers were due. The host's load was about 180 on 32 cores, so this says little about a machine of its own.

Five bugs were planted, and the combined simulation caught each within five seeds: a load that ignores a cancellation, a horizon that does not move back, a child that gets no horizon,
a recovery that marks only the book, and a fetched range that misses later writes.

## Names

A listing scanned every state of the cluster, and again every book, to check the rows against the shard's sum.

| Option | Verdict |
| --- | --- |
| Agreed rows beside the timers | No. The entities of earlier releases would need a logged pass, with two searches for each, and a proof that it had missed none. |
| Derive them in the background, and have a listing wait | No. A page is an item of the log, so a follower that was still deriving would hold up every payment behind it. A fork in that time would need the same care. |
| **The store writes a name with its state, and derives the old ones before a lane has it** | **Chosen.** A store is never without its names. A snapshot, a restore and a split need no code for them. |

A store compares the old state in its cache with the new one, so a payment to an existing account writes no name. If the old one has left the cache, it writes the name again.
The cached scans, their numbers in the cursor and the round trip that began each scan are gone.

| The keepers' processor time for 111 names | Among 100,000 accounts | Among a million |
| --- | --- | --- |
| Release 0.6 | 0.04 s | 0.14 s |
| Now, in a debug build | 0.03 s | 0.04 s |

These are single runs of ten listings, and include what the keepers spend when idle.

**What an old test showed.** A store whose states had all been deleted kept their names' files. Like the book, an ordered table was rewritten only once it had grown, and deletions are small.
Each run now counts its deletions, and the table is rewritten once those are a quarter of its rows.

## For indexes

An index's rows can go under the first byte `i`, with `Tables::fetch_ranges` on the leader and `Tables::ordered_rows` in an item. `OrderedRow` must then say which entity each belongs to, and splits, backups and the scrub need nothing more.
If eight bytes of a hash of the index and its value follow that prefix, a lookup by value gets the filters. Ranges are read only upwards so far. The key index can find a block from either end, so a descending read needs a second cursor and no new format.
