# Bounding the memory for IDs

**The problem.** Locators took 3 to 4 bytes for each ID, for ever: 40 GB a day at the peak. `storage.md` had missed the goal of a
cache on purpose, because random IDs have no locality.

## What a lookup must cost

Nearly every lookup is for an ID that is absent. To say so without the disk, and be wrong only once in 2^k times, takes at least k
bits for each stored ID. So with M bits of memory and N IDs, at least one new ID in 2^(M/N) reads the disk, whatever the design. No
cache is both fixed and free of reads for ever. The choice is only how gently the reads grow.

| Design | Share of new IDs that read the disk, at 10 bits an ID | Built |
| --- | --- | --- |
| Page the 16-bit locators through a cache, or map them | Nearly 40% for each run. No page is hotter than another. | No |
| Keep whole locators for the newest runs only | Every lookup, once for each older run | No |
| **Keep every locator, with fewer bits of each hash** (`5ed116a`) | 12% measured. The bound is 0.1%. | Yes |
| A ribbon or binary fuse filter for each merged run | A quarter of that, as it saves two bits | No. It needs a new format, and cannot be cut down in memory without the rows. |
| IDs that are ordered by time | None | Not possible. An ID is a hash of the caller's key, and stored ones must not change. |

Locators are sorted lists of hash prefixes, so one can be cut by a bit in one pass, with no read. All of a keeper's runs get the same
prefix length, which for a given memory gives the fewest reads in all. The files keep every bit.

A bundle pays for naming each row's run. So bundles are now merged at 64 runs and not 256, with prefixes of 33 bits and not 35. The
price is about one more rewrite of each row.

## Figures

The `load` example, with a little over 200 million IDs in 12 shards and 120,000 new ones a second. It was the development profile, in a memory-backed folder,
on a host with a load average of 50 or more. Each is one run, so trust the counts more than the times. A read costs no device time here.
Merges were running in every run. An empty store took 0.43 µs.

| Cache, MiB | Bits an ID | Resident after opening, MB | Reads in vain for 100 new IDs | Get and put, µs |
| --- | --- | --- | --- | --- |
| 4,096 | all 19 | 573 | 0.08 | 1.8 |
| 512 | all 19 | 565 | 0.09 | 1.6 |
| 384 | 15 | 495 | 0.25 | 2.1 |
| 256 | 10 | 331 | 12 | 3.9 |
| 192 | 8 | 297 | 50 | 8.8 |
| 128 | 5 | 202 | 101 | 25 |
| 64 | 2.5 | 188 | 102 | 80 |

The last two rows are from `718d6fe`, at 27,000 a second.

**Wrong guesses.** We expected 2% at 256 MiB. That left out the block index (1.3 bits an ID), and the bundles that are not merged yet
(7 more bits). So the manual asks for 2 bytes an ID, and the default is an eighth of the memory.

The first version halved the block index without end once the locators were gone. At 64 MiB the bundles' floor alone filled the cache,
the precision fell to one bit, and a lookup read a whole run: 4 ms each, and a peak of 4.6 GB. The stride now stops at 8, and merged runs
always get half of the cache.

## Not done

No run was made under a control group's limit, on a real disk, or on a whole cluster, so the goal of 90% of an empty store's rate is
not shown. Past about 8 bits an ID, a lookup reads once for each merged run. Runs that divide the hashes between them, and not the time,
would make that one read. Reads that do not hold up the shard's thread would let a fast disk carry them.
