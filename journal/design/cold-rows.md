# Cold rows: states as a cache, and an ordered table on the disk

This is a design, with the measurements behind it. Only the files of the ordered table are built, in [a patch](cold-rows.patch), and nothing uses them yet.

## The problem

Every state and timer is in the memory of three keepers. An account takes 113 bytes there and a card hold 480, so a keeper with 64 GB
is full after 115 million holds. The aim is a billion entities and 200 million timers, on these terms:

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

- **Memory.** A locator names the newest run that has a row, so a cold state costs one read and a new entity none. It took 4.3 bytes above, with nearly two stored versions for each live row.
  There are at most 2.5, which is under 6 bytes. The locators share the index cache, which coarsens them when it is short.
- **A complete cache costs nothing new.** While a store has evicted no row, a miss means absent, no fetch is made, and no locator is built or loaded. The first time that it is short of room, it builds them in the background, and evicts only after that.
  The same step serves the runs of earlier releases. A start loads every row if they all fit, and otherwise none.
- **Eviction** is a clock over the pages, with one bit in each row's slot. It skips rows that are pinned, and rows whose last change is not yet in a run. A second and third bit hold the generation of that change.
  So the list of changes stays unsearchable, which [gained](storage.md#wrong-guess-a-cache-miss-costs-100-ns) 0.6 µs a write. On a full disk nothing is spilled, so the store becomes congested and writes are refused.
- **Pins.** A fetch pins its keys until the caller releases them. Its result enters the cache only if the row is not there, and a pinned row never leaves, so a result cannot be stale. An absent row is cached as absent, and so is a deletion until it is in a run.
- **Answers never depend on the cache.** A read that was not fetched reads the disk on the lane, gives the same answer, and is counted. The simulator fails if that count is not zero. A read that fails is `Damaged`, never absent.
  A locator that is damaged in memory gives one replica an old state or none, and its verdict then differs from the others'.

By Che's approximation, a cache with a tenth of 30 million accounts answers 81% of reads under Zipf 0.99. At 1.8 commits a call, 60,000 calls a second then need up to 21,000 reads a second on each replica, or a fifth of a core.
A call waits for two in a row, the leader's and a follower's. A direct read of 8 KiB took 76 µs here at the median and 3.5 ms at the 99th percentile, on the busy host.

## Ranges that no single keeper can shorten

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

`--memory-mb` is half of the machine's or the container's memory by default, and replaces `--index-cache-mb`. The rest is for the page cache and the allocator, which [holds far more than is live](../bugs/keepers/memory-creeps.md).
Changes that wait to be spilled, the books and open calls are served first. Locators come next, with up to a quarter, and states get what is left. A store's changes alone can reach 16 MiB for each table, so the spill size must follow the budget and the number of shards.
The budget is a keeper's own, so it may refuse a call but never void an item.

## The order of work

Step 0 comes first. A, B and C then go side by side, and each step can land alone unless it says otherwise. A and C both change `home.rs`, `merger.rs` and `fetches.rs`, so A1 and A3 should land before C2. Paths are under `crates/`.

| Step | Files | Work |
| --- | --- | --- |
| 0 | `proto/src/disk.rs`, `shard/src/rig.rs`, `keeper/src/leader/rig.rs`, and `testing/sim/src/disk/store.rs` | Agree on `Store::release(ticket)`, `fetch_range` and `range`, and land each with its first user. The simulator's store gets a cache of a few rows, and counts reads that were not fetched. |

**A. The cache of states**

| Step | Files | Work |
| --- | --- | --- |
| A1 | `storage/src/store/`: `layers.rs`, `run_writer.rs`, `bundle.rs`, `merger.rs`, `home.rs` | Split `is_resident` into two questions: whether a table's runs are searched, and whether it is merged when stale. Build locators for state runs from `hashes_of`, and write them once a store has evicted. A full merge must also take the bundles that are still growing. |
| A2 | `page.rs`, `row_map.rs`, a new `state_cache.rs`, `tables.rs` | The clock, the generations and absent rows. `state_bytes` counts from the replaced row, is saved in the manifest, and is set right by each full merge. |
| A3 | `fetches.rs`, `shard_store.rs` | Pins, and fetches that bring values back. Run the model test with a cache of ten rows. |
| A4 | `shard/src/sample.rs`, `shard/src/tables/state.rs` | Read by a scan, and delete `visit_state`. |
| A5 | a new `storage/src/budget.rs`, `index_cache.rs`, `lib.rs`, `server` | The budget, its metric and its alert. **Eviction is turned on here, after B1 and B2.** |
| A6 | `keeper/src/config.rs`, `keeper/src/replica/timing.rs` | Split at 8 GiB of states in place of 1, as a merge takes at most 32. Pace the scrub by the store's size. |

**B. Fetching ahead, and the quota**

| Step | Files | Work |
| --- | --- | --- |
| B1 | `shard/src/lookahead.rs` | Name the states of every item, with no default arm: turns, reads, queries, loans, accepted sends, deletions and a split's rows. Release them once the entry is applied. |
| B2 | `keeper/src/leader/`: `arrivals.rs`, `admission.rs`, `queues/entities.rs`, `queues/starting.rs`, `queues/loans/` | A queue pins its entity for as long as it exists, and starts no run before that. Reads and questions wait in `Arrivals`. Refuse an overload before fetching for it. |
| B3 | `keeper/src/leader/endings/` | An outcome that cancels a distant timer waits for that range before it is logged. It follows C3. |
| B4 | `keeper/src/leader/budget/`, `shard/src/policies.rs` | The logged quota of stored sends. Delete `brake.rs` and `multipliers.rs`. |

**C. The ordered table**

| Step | Files | Work |
| --- | --- | --- |
| C1 | `storage/src/store/ordered/` | **In the patch, with its tests:** runs in key order on today's files and frames, and a merged pass from any key. `git apply` it, and land it with C2, without its `allow(dead_code)`. |
| C2 | `proto/src/disk.rs`, `home.rs`, `merger.rs`, `scan.rs`, `fetches.rs` | Append `Table::Ordered` to `ALL` and `DIVIDED`. Its changes gather in a `BTreeMap`, and `layers.rs` and `saver.rs` take its kind of layer. Pad older manifests. It is merged by eights, and whole when it is stale, as the book is. |
| C3 | `shard/src/rows/{mod,timers}.rs`, `sends/timers.rs`, `entry/mod.rs`, `reruns.rs`, `lookahead.rs`, `keeper/src/leader/background/timers.rs` | The horizon, which a split copies, and `Load`. |
| C4 | `shard/src/{lists,selection,sample}.rs`, `sends/fired.rs`, `tables/subtotal.rs`, `deletion/search.rs`, `keeper/src/image.rs`, `cut/src/parts.rs` | Whatever reads timers reads both tables. Lands with C3. |
| C5 | `storage/src/store/tables.rs`, `shard/src/selection.rs`, `keeper/src/leader/background/names.rs` | Derived names and logged pages. Delete `first_keys` and the cached scans. |

Plant a bug for each rule: a fetch that overwrites a newer row, an eviction before the spill, a failed read taken as absent, a leader that lacks one distant timer, and a recovery that marks only the book.

## Open

- A split's child loads no timers until it has its slots. Whether the parent's horizon always reaches it with the rows that it has moved needs a scripted case before C3.
- The locators of states were measured at nearly two versions for each row, not at 2.5, and never with the files on a real disk.
