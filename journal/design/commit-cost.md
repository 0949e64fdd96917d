# What a replica spends on a commit

## How it is counted

`crates/shard/src/cost.rs` replays 2,500 entries on a follower with the real store, under callgrind. Each entry has 10 debits, and the batch and 10
credits of the entry before, on 5,000 accounts, with history and events. It counts from the entry's bytes to the store's `put`. The log, the
network and the store's background threads are left out. The host was shared and has no hardware counters, so there are no timings, and nothing about cache misses.

## Each change by itself

| Change | Commit | Instructions for each commit | Log bytes |
| --- | --- | --- | --- |
| Start: streams, history and splits are in | cdfe342, before it was rebased | 14,520 | 260 |
| Read the record and the state row in place with serde's borrowed types. Hash the entity's name once for both seals and the address. Build no conclusion for a send. | 9799f3c | 13,050 | 260 |
| Others' changes, among them one sum for a crew's attestations | b779023 | 12,880 | 242 |
| Read the commit with a hand-written cursor, and copy its pieces into the batch, the page and the row as bytes | 3978e3e | 11,520 | 242 |
| Box the rare parts of an admitted turn, and reserve two buffers | 6de975f | 11,110 | 242 |

That is 23% fewer. The design's estimate of 1.5 µs would need about half as many again.

## A wrong guess

Borrowed serde types were expected to remove most of the cost of decoding. They removed the allocations, but reading one commit still took
1,470 instructions: calls through visitors, varints that are not inlined, and about 90 for each check of a short string's UTF-8. The cursor
takes 550. Property tests hold it to the derived encoding, in both directions.

## What is left, before the last row

| Part | Instructions |
| --- | --- |
| Moving rows from the overlay into the store | 1,720 |
| Taking a batch, which decodes each send into owned strings | 1,200 |
| Writing the conclusion, and encoding it again for its statement | 970 |
| Admission: the ID's lookup, and a send's seal | 960 |
| Decoding the entry's items | 900 |
| Reading and checking the state row | 890 |
| The attestations | 770 |
| BLAKE3 for a client's ID, on every second commit | 390 |

No part is over a sixth. The next steps would be to keep a taken batch as bytes, to decode turns lazily, and to hand the store a key's hash, which it now
computes up to four times. Rows were already prefetched 32 at a time.
