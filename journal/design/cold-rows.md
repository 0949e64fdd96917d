# Cold rows: states as a cache, and an ordered table on the disk

This page has the cache of states and the budget of memory as they were built, and the trial of storage libraries that came before them and the ordered table.

## The problem

Every state and timer was in the memory of three keepers. An account took 113 bytes there and a card hold 480, so a keeper with 64 GB
was full after 115 million holds. The aim is a billion entities and 200 million timers, on these terms:

- A cold entity takes under 8 bytes of memory, and a distant timer under 1.
- No lane waits for a disk, and no verdict depends on what a replica has cached.
- One keeper's fault cannot drop a row from a range.
- When everything fits in memory, all this costs under 3%.

## Can a library do it?

A small program outside the repository gave each contender the same rows on one thread. The files were in memory, so the times are
processor time alone, the kernel's included. The host's load was 50 to 100 on 32 cores. These are single runs, and a second run of our prototype was a fifth slower. Trust the bytes, and only the large ratios of the times.

The libraries were `lsm-tree` 3.1.14, which is fjall's engine without its journal, and `redb` 5.0.1. `lsm-tree` had levelled merges, LZ4, and its filters and indexes in memory.
`redb` got one sorted transaction for each checkpoint, which is its best case, and 64 MiB of cache while it was filled. Both read with a cache of 4 MiB.

### The ordered table

The load was 4 million timers of 70 bytes, of which about a third were cancelled, and 4 million names in random order, with 80 checkpoints. Then a million timers fired, and all three fired the same ones.
"Our runs" is a small prototype: blocks of 8 KiB with LZ4 and a checksum, and merges of eight runs of one size. It ended with 3 runs, which is near its best. It can have 14 at this size, and its reads grow with that number.

| | Our runs | `lsm-tree` | `redb` |
| --- | --- | --- | --- |
| A change, with its merges | 1.9 µs | 7.9 µs | 8.4 µs |
| Of that, on the lane | 1.0 µs | 2.3 µs | 1.0 µs, in our own buffer |
| Written for each change | 62 bytes | 260 bytes | 2,470 bytes |
| On the disk | 166 MiB | 208 MiB | 756 MiB |
| Memory for each row, after opening | 0.45 bytes | 1.7 bytes | 0.04 bytes |
| 100 names from anywhere | 33 µs, 3.3 reads | 51 µs, 1.9 reads | 19 µs, 2.5 reads |
| One timer by its key | 19 µs, 2.7 reads | 7.9 µs, 0.7 reads | 4.0 µs, 1.7 reads |
| Reading and deleting a due timer | 0.6 µs | 5.9 µs | 1.9 µs |

### States

The load was 4 million states of 64 bytes, and then as many overwrites. "Like IDs" is today's store with the rows put in its table of IDs.

| | In memory, as today | Like IDs | `lsm-tree` | `redb` |
| --- | --- | --- | --- | --- |
| A write, with its merges | 2.3 µs | 1.0 µs | 9.1 µs | 16 µs |
| Written for each | 68 bytes | 72 bytes | 427 bytes | 4,877 bytes |
| On the disk | 244 MiB | 257 MiB | 211 MiB | 799 MiB |
| Memory for each entity, after opening | 102 bytes | 4.3 bytes | 2.1 bytes | 0.07 bytes |
| Opening | 1,090 ms | 89 ms | 7 ms | 1 ms |
| Reading a state | 1.8 µs | 10 µs, 1.0 reads | 10 µs, 1.0 reads | 7.8 µs, 1.7 reads |
| Finding none | 0.9 µs | 1.6 µs, no read | 1.3 µs, 0.03 reads | 7.6 µs, 1.7 reads |

Ours had not yet merged away the old versions, which flatters their writes. A cycle that does so should write about twice as much.

### What else a store must do

| | Our runs | `lsm-tree` | `redb` |
| --- | --- | --- | --- |
| One checkpoint with the other tables | One more list in the manifest | It saves its own list of files at each flush and merge, so it would be ahead of our manifest after a crash | The same, unless each checkpoint keeps a savepoint |
| A fork by hard link | As now | Its files never change, but it has no call for a checkpoint or a link | One file that changes in place, so a whole copy |
| Damage is never served | As now | Each block's checksum is compared | Checksums are compared by a pass over the whole file, not by a read |
| Erasure | `rewrite`, as now | A filter and a full merge | Freed pages are not wiped, so a whole copy |
| A full disk | Writes wait and go on, as now | An error, which we would retry | After one error it must be closed and opened again |
| Paced syncs and reused files | As now | No | No |

The libraries' columns come from their source, and were not tried. RocksDB has checkpoints by hard link, but it was not built or measured: it would add a C++ compiler and minutes to every first build.

**We keep our own runs.** `lsm-tree` is the nearest rival, and is better at finding one row, as it has filters. But it costs several times the processor time and the writes for each change, and it would need a second
checkpoint, fork, scrub and erasure beside those that IDs need anyway. What is new for us is small: a second order for runs, and a cursor that can seek.

**A trap that the trial showed.** Timers are a queue, so the start of their range fills with deletions. One search from the very start took 40 to 150 ms in both kinds of merge tree. Every read must begin at the horizon, below.

## States

| Option | Verdict |
| --- | --- |
| Map the files, and let the page cache be the cache | No. A miss stops the lane, and no budget bounds it. |
| Evict whole pages of the hash table | No. Busy accounts are spread over all pages. |
| Keep states in key order, so that names come free | No. Each run then needs a filter, and an absent state costs a search of each. |
| Move idle entities to a second table by a logged step | No. It would put the cache into the protocol, and every replica would need the same memory. |
| **Keep the runs as they are, give them locators, and make today's table in memory a cache of single rows** | **Chosen.** No row, entry, backup or sum changes. |

One rule keeps the answers right: a row leaves memory only once its last change is in a run. So the runs alone can answer for any row that is not in memory, and the list of changes stays unsearchable, which
[gained](storage.md#wrong-guess-a-cache-miss-costs-100-ns) 0.6 µs a write. The marks for the clock fit in the three spare bits of a row's slot.

### Never waiting for the disk

| Option | Verdict |
| --- | --- |
| Name the states of every kind of item in advance, and pin an entity for as long as it has a queue | No, although it was the plan. Some items learn their entity from a row, every new item would have to be named, and a store that turned cold would have queues without pins. |
| Go on with a cold state taken as absent, to find all that an entry needs, and then throw the result away | No. Checks would run on rows that never existed together. |
| **Ask at the point of use. An entry that meets a cold state is undone, and applied again when that has come** | **Chosen.** It is right for any item. Followers still name turns and reads in advance, but only for speed. |

Undoing an entry is what a change of leader already did. The one new duty is to reset what an entry gathers while it is applied. A leader's reads outside the log must still ask first.
Reading the code found eight of those and missed one, in a recovery's search. The simulator found that in 2 seeds of 300.

A pin is a value that unpins when it is dropped, in place of a call to release, so a deposed leader cannot leak one. Nobody knows a cold state's size before it is read, so most fetches stop at 4 MiB and their callers ask again.

### What became simpler than the plan

- **Every run of states is written with a locator**, and none is ever joined into a bundle. Building them only once a store turned cold needed a second pass, and a stage in which it could not evict. A cold store merges by eights instead. The runs of earlier releases are merged once.
- **A cold store estimates its size** from the first 4,096 rows of a pass, which are a fair sample as runs are in the order of their hashes. So the manifest is unchanged. The estimate only decides when to split, merge or load.
- **The scrub keeps its pace** of 8 MB a second for each shard, which never depended on what is in memory.

### Wrong guesses

- At first, any store that was short of room moved the clock's hand. A small store's one page is a whole lap, so it would have emptied the others. The hand now moves by the bytes that are added.
- A row's generation has three values. An idle store never moves on to the next, so a third of its rows passed for unsaved for ever. The test of an idle store beside a busy one showed it.

### Measurements

Three keepers and six workers shared one host, whose load from other work was 55 to 200 on 32 cores. There were 10 million accounts and the `halvard` mix. Each row is one run, and passed its audit with no read on a lane.
The latencies are mostly the host's. The bench reads the accounts of a run beforehand, which warms the cache, so only the smallest budget shows misses.

| `--memory-mb` | States in memory | Calls a second | Cold reads a second on a keeper | Keepers' seconds for 1,000 calls | p99 |
| --- | --- | --- | --- | --- | --- |
| 16000 | All | 30,000 | 0 | 0.164 and 0.176 | 287 and 34 ms |
| 512 | 8% | 30,000 | About 2,000 | 0.200 and 0.190 | 34 and 31 ms |
| 128, with the runs dropped from the page cache twice a second | 3% | 29,800 | 31,000 | 0.277 | 29 ms |
| 128, just after a start | 3% | 27,700 of 30,000, and the rest failed | 31,000 | 0.323 | |

The cause of those failures was not traced. That keeper needed 117 of its 128 MiB just before, so they may have been its 429s.

With 512 MiB and 20,000 calls a second, a keeper was killed and started again. No call failed, and it voted in all shards after 4.5 s. A start of the whole cluster took 2.7 to 5.3 s, and 18 s with 128 MiB.
Nearly all of that is replaying the log. A run at the lowest priority, on the same host, took 18 s for that restart and failed a fifth of its calls.

When all fits, the functions that write and read a state took 1.9% of a keeper's samples, and the whole saver 1.8%. They did nearly all of that work before too. No run compared the two builds.

## Ranges that no single keeper can shorten

This part is the design as it was first made. [The ordered table](ordered-table.md) says what was built, and why it differs.

| Option | Verdict |
| --- | --- |
| Check a whole pass against the shard's sum, as listings do now | No. That reads every row for each range. |
| Each row names the next | No. Every write then needs a read. |
| An agreed sum for each stretch of keys | No. Times divide into stretches by themselves, but names and index entries do not. |
| **A range is read by an item of the log. Each replica reads its own rows, and the verdict covers them** | **Chosen.** Operators' lists already work so. |

The leader drafts the item from its own rows and puts in the last key, so the work is bounded. A replica leaves out the rows of a split's other half, as `Tables::walk` does.
A fetch of a range copies it into memory and pins it there, and later writes update the copy. Rows have a checksum by block, and the scrub adds them up with the rest.

### Timers

A row of the book holds the **horizon**, which is a timer's key. Timers up to it are in the book, as today. Later ones are in the ordered table.

- A leader logs `Load { through }` about once a minute, to keep the horizon two minutes ahead. Each replica moves its own rows up to that key into the book, so one that lacks a row gets another sum.
  The leader logs it even if it sees no timer, or its own fault could hide the only one.
- A load takes a few thousand rows at most, and none is logged while the book's timers are over their share of memory. So a million timers that are due together pass through in portions.
- `Fire` is void for a key beyond the horizon. Firing, its order and the check of a fired timer's cancellation do not change, and short timers never reach the ordered table.
- A distant timer has a second row, by its entity, ID and key, which holds the first row's digest. Both keys are new by construction, so setting and loading a timer need no lookup. A cancellation reads that one short range, and deletes both rows.
- The timers of earlier releases stay in the book until they fire, so nothing is migrated.
- A forced recovery marks the timers that the lost commits may have fired, in `mark_waiting_work`. It must first load up to that time. This is the one read for which a lane may wait, as its shard is not yet serving.

A cancellation searches every run. If that proves dear, give the second rows a filter of 4 bits each. With the block index, that is at the edge of the one byte.

Keeping an entity's timers in its state row would make that lookup free. But one entity may have a million timers, and each commit would then write them all.

### Names

Names are in the same kind of runs, but **each store derives them from its states**. They are in no sum, snapshot or backup.
As agreed rows they would need a logged pass over all existing entities, and a proof that it had missed none. They would also be merged again whenever timers are.

The store adds a name when it writes a state that its cache did not hold as listed, and removes it with the state or at its tombstone. Adding one twice does no harm. A store from an earlier release derives them all in the background, and
a listing waits for that. The scrub compares the sum of the names with that of the listed states' keys. A page is an item of the log, so two replicas bear it out.

Index entries come from handlers, so they are agreed rows, beside the timers.

## One budget

`--memory-mb` is half of the machine's or the container's memory by default. The first version counted its rows, and left a quarter for everything else. That was far off:

| Counted, in MiB | 30 | 192 | 768 |
| --- | --- | --- | --- |
| Resident, after funding accounts at full speed | 355 | 675 to 771 | 1,539 to 1,571 |

That is about 420 MiB, and three bytes for every two. Giving freed memory back to the system saved only about a tenth. The budget now allows for both terms, and keepers with 1,024 MiB ended the same load at 1,059 to 1,091.
All locators and changes together were then counted as 7 to 8.5 bytes for each of the 10 million entities, with its key and its history. A start also read eight segments of the log at once, which took 512 MiB, and now goes by the budget.

**Three bytes for two was too little.** Keepers with 2,048 MiB held 10 million accounts in 1,713 to 1,777 MiB, as the budget had reckoned. They evicted throughout the next 10 million, and ended at 2,351 to 2,417 MiB with hardly more counted.
Ten million entities and timers more added nothing. So it is no leak, and it comes with the first lap of the clock. The likely cause is that the cache's pages are all about one size until then, and afterwards have every size, while a block that is freed serves only its own size.
That was not confirmed by a profile. The worst keeper had 1.85 bytes resident for each byte of room, so the budget now reckons two. The same budget therefore caches a quarter fewer states, and the same 20 million accounts then ended at 1,827 to 1,891 MiB. [Long runs](long-runs.md) has the rest.

| Option | Verdict |
| --- | --- |
| Evict while the resident size is over the budget | No. A keeper [keeps freed memory](../bugs/keepers/memory-creeps.md), so that size never falls, and the cache would empty itself. |
| Build the cache's pages of blocks of one size | Not tried. It should win that quarter back, but adds a step to every lookup. |
| Only a leader's own memory refuses calls | No. A follower must apply whatever is logged. It now tells its leader, unless its disk is merely behind, in which case it stops applying. |

The budget is a keeper's own, so it may refuse a call but never void an item.

## Planted bugs

| Bug | Caught by |
| --- | --- |
| A fetch overwrites a newer row, a row leaves before it is saved, or a pinned row leaves | The store's test against a model |
| A failed read is taken as absent | The store's test of damaged runs |
| `cold-absent`, `cold-undo` and `cold-run` | The simulator |

## Open

- Stored sends have no quota. The budget refuses only new calls, so sends that multiply are still left to the brake.
- A follower that catches up pins the states of a whole batch of entries. Thousands of reads of different large states could take it past its budget.
- A leader learns only by applying an entry that it lends a cold entity or repeats a cold entity's key, and starts no runs during that read.
- Why the allocator holds half as much again was not traced. Pages that grow by a sixteenth at a time are the first suspect.
- The largest run had 10 million entities.
