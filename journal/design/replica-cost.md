# Applying an entry where it lies

## The problem

Every commit is applied three times, which was half of the keepers' time. On real machines the lanes ran at half an instruction a cycle, so
cache misses mattered as much as instructions. `commit-cost.md` had already made the commit itself be read in place. But the entry around it, its
subjects and its sends were still decoded into owned values, and encoded again for each seal and row.

## How it is counted

`testing/cost/count` runs three keepers with 9 shards on one thread under callgrind, with a last level of 1 MiB. The figures are for one follower and one
commit of the `halvard` mix, with 30 commits in an entry. The host was shared, so nothing here was timed. The build has 16 codegen units, and inlining
alone moved one function by 450 instructions between two builds.

## Each change by itself

| Change | Commit | Instructions | Data misses | Allocations |
| --- | --- | --- | --- | --- |
| Start | fd8e122 | 16,760 | 63 | 12.2 |
| Read turns, reads, batches and queued sends by borrowing, into an arena. Seal statements from the rows' bytes. Hash each key once for the store. Keep the streams' rows and the open page decoded. Index the overlay by chains that need no removal | 3c1c247 | 11,750 | 64 | 1.9 |
| Put state rows in cells that are reused. Drop the index of a table's changes | 1135fb4 | 10,180 | 52 | 1.9 |
| One arena for a thread, filters in the overlay's buckets, and `twox-hash` for every hash | | 10,240 | 42 | 1.8 |
| `twox-hash` only above 128 bytes, and the reference LZ4 library | d540fd8, 8932769 | 9,420 | 43 | 1.8 |
| Smaller things, and others' changes to replication | | 9,300 | 43 | 1.6 |

The first change is one rewrite, so these come from the two profiles and not from separate builds: reading the entry with its hashes of IDs fell from 1,840 to 1,080,
the turns from 6,700 to 4,400, and taking batches from 1,440 to about 450. It also took the leader from 49,200 to 44,300.

With 8 commits in an entry, a follower went from 20,490 instructions and 89 misses to 11,970 and 70. By the difference between the two sizes, an entry's
fixed cost fell from about 41,000 instructions to 29,000. That includes its batches and receipts, of which there are more for each commit when entries are small.

The shared arena accounts for most of the 10 misses in its row, and the harness flatters it: there all 27 replicas share one thread, and so one arena.

The saver was counted with the storage crate's `load` example, filling 1.5 million rows. It went from 1,750 instructions a row to 1,470, and its files are 2% smaller.

The goal of 7,000 was missed.

## How we know that nothing else changed

Entries of protocol 4 must replay to the same verdicts, and during a split the verdict depends even on the order in which rows were written. So the
simulator was built before and after each change, with one added line that prints every replica's total for every entry. On 300 seeds all 1.17 million were
the same after the rewrite, and 1.23 million after the new hash and overlay. The change of LZ4 library cannot be compared so, as it changes the entries' bytes and with them their seals.

That order is why `Effects::take_steps` is given a function that ends a withdrawn invocation. Returning the withdrawals would have been neater, and would have written two rows in the other order.

## The parts

`Applying` had 14 public fields and `impl`s in 16 files. An item now gets a `Context`, which is the entry's facts, the tables and the output, and whichever of
`Outbox`, `Inbox`, `history::Writer` and `split::Parent` it needs. The types of rows and of items moved to `rows` and `entry`, so the crate's top-level modules form no cycle.

## LZ4

These are for 1,000 entries of each size from the harness, which hold 9.6 and 2.7 MB.

| Compressor | Million instructions at 30, and at 8 | Thousand bytes at 30, and at 8 |
| --- | --- | --- |
| `lz4_flex` | 139, 47 | 5,144, 1,575 |
| The reference library | 121, 37 | 5,063, 1,545 |
| The same, with an acceleration of 2 | 94, 28 | 5,220, 1,624 |
| The same, with 4 | 80, 22 | 5,443, 1,739 |

The reference library also decompresses in 29% fewer instructions. We took it with no acceleration, as the network is dear on the real machines and it is the only
row that adds no bytes. An acceleration of 2 would save the leader about 880 more instructions for 4 or 5 more bytes a commit to each follower, and is one argument in `entry/packing.rs`.
In the real profile compression was only 1.3% of the lanes' time, as it runs at many instructions a cycle. So we did not move it to another thread, which would add a hand-over to every commit.

The table was made with the `lzzzz` binding. We ship the `lz4` one, because `lzzzz` keeps the compressor's table between calls, and we could not rule out that
an entry's bytes would then depend on what its thread compressed before. The simulator must replay exactly.

## What failed

- **`twox-hash` for every hash.** It takes 156 instructions for 200 bytes where `xxhash-rust` takes 289, and 746 for 2,000 against 1,326. But most hashes are of
  under 100 bytes, and there it took 10 to 35 more each, which undid the gain.
- **Fewer instructions did not mean fewer misses.** The rewrite took out 30% of the instructions and no miss. The allocator had been handing back warm blocks, and an arena for each shard was cold at each entry.

## What was not tried, and why

- **A codec of our own** for all types. What is still decoded is effects' rows, proofs and receipts, at 240 instructions a commit.
- **Keeping the saver out of the page cache.** A third of its time is the kernel clearing fresh pages. But IDs and history are read on the lanes, where a cold block
  stalls a shard. State's runs could be dropped after their sync, but then each merge reads the disk beside the log, and a keeper that has run for a while overwrites recycled files whose pages it already has.

## What is left

| Part | Instructions | Misses |
| --- | --- | --- |
| XXH3 and BLAKE3, which the stored formats fix | 1,480 | |
| Decompression | 750 | |
| Moving rows to the store | 1,070 | 20 |
| Writing and stating batches and receipts, taking them, and acknowledging them | 1,350 | 4 |
| Effects, for the 1% of commits that have one | 400 | 3 |

The rest is many copies of 10 to 50 bytes. Going much lower needs a new format for protocol 5 beside the old one: one digest for a state row in place of two, one row for all streams, and an open page
that is not written whole by every entry.
