# One disk read for a new key

## The problem

Undated keys are kept for ever. Once their locators outgrew the index cache, a new key read a block of every merged run, on each replica, while the shard's thread waited.

## The choice

| Option | Why, or why not |
| --- | --- |
| Merge all old keys into one run | One read, but each merge rewrites 60 bytes a key and needs as much free room. |
| A Bloom filter on the disk | It cannot grow without reading every row again, and does not say which run has a repeated key. |
| Shrink old keys to fingerprints | A repeat would lose its reply. |
| **One sorted list of hashes and run numbers** | 10 bytes a key. Hashes are uniform, so a key's page follows from its hash and no index is needed. It can be written again from the runs. |

Followers check every key too, so they fetch an entry's keys before they apply it. The simulator fetches on half of the keepers with `--tickets`.

## Measured

51 million random IDs were put into three shards through the storage interface, and the keepers got 11 MB of index cache where they want 117. The newest runs' locators have a floor, which takes
more than those 11 MB. A release build without LTO ran `halvard` with two copies for 10 s at a time, on four cores of a host whose load was 90 to 160. So the rates are rough. No memory limit was set.
*Cold* means that the large files were dropped from the page cache twice a second.

| With 50,000 a second offered | Empty store | Full, page cache left alone | Full, cold |
| --- | --- | --- | --- |
| Every key goes to a reader: committed a second | 25,536, 27,811, 26,558, 27,666 | 20,596, 16,912, 24,600, 23,197 | 4,761, 3,183, 2,438, 4,989 |
| Keepers' µs for each | 61 to 68 | 88 to 108 | 405 to 735 |
| The lane tries the page cache first, and the newest locators keep 30 bits for 26: committed a second | 24,743, 24,485, 21,990 | 7,781 (it began cold), 22,280, 26,182 | 3,096 |
| Keepers' µs for each | 64 to 77 | 231, 88, 74 | 582 |

Those two changes were not measured apart.

| Below the peak | Keepers' µs, empty | Keepers' µs, cold | Reads that found nothing, for each new key and replica |
| --- | --- | --- | --- |
| 6,000 a second | 237 | 247 | about 1 (215,568 in all) |
| 12,000 a second | 114 | 174 | about 1 (440,827 in all) |

Neither of those had an error.

## Overload on a cold disk

Past its peak, a cold store commits only an eighth of what an empty one does. Every audit still passed. This is not solved.

A refused call costs a read too, since a leader says `Overloaded` only of a key that it knows to be unused. The first guess was that calls queued for the disk until their callers sent them again. So a leader now answers 503 once
its lookups are 100 ms behind. That bounds the queue, and did not raise the rate: 3,188 a second of 50,000, and 2,661 of 20,000, with a merge under way in both runs.

Lanes did 17% to 42% of all disk reads in the overloaded runs, counting the audit's repeats. A repeat reads its row, and two more keys for each of its sends' bounces, on the lane of each replica. That is the next suspect.
