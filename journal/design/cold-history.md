# Taking old history off the keepers

## The problem

With dated keys level, history still grew by about 138 bytes for each invocation on every replica, and took a keeper from 99 to 179 open files in eight minutes.

## Choices

Only the chosen options were built. The others were weighed by reasoning.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| How do pages leave the shard's sum? | Each span keeps the sum of its rows. Pages of an earlier release, or from a parent, are counted by reading, 64 in an entry. | A running sum in each row of the index by time | A salvaged child may have holes, and a wrong sum would fail the scrub on all three replicas. |
| How do they leave the disk? | The merger reads a run until it meets a row that must stay, and drops it if there is none. | Ranges of pages in each footer | Old files have no such range. The price is one more reading of each file. |
| Who knows what the archive has? | The shard's rows | A listing, or a catalogue in the archive | Forks, snapshots and backups then carry it, and two replicas have agreed on each seal. |
| How does a statement avoid a request for each commit? | Sixteen spans are sorted by entity, up to four times over. | One sort each day | A merge streams in bounded memory. The pages stay too, for the feed. |
| What of a backup whose sorted copy has since been merged away? | It reads the pages. | Keeping every level | That would store each commit five times. |
| Who answers? | Two keepers' processes, which must agree | The caller | Callers would need the archive's credentials. |

## Measured

`twinrun bench --scenario steady-state --rate 4000 --seconds 96 --accounts 5000 --workers 4 --copies 2 --shards 1`, once, with a debug build on four cores and a folder in memory. The first keeper:

| Second | 30 | 60 | 90 |
| --- | --- | --- | --- |
| Open files | 115 | 112 | 116 |
| Memory, MB | 393 | 442 | 454 |
| Disk, MB | 207 | 313 | 389 |

The disk had not levelled, so the run missed that requirement. A log alone was earlier seen to level at 640 MiB, so a longer run must decide it.
All 243,745 keys of the first minute got 410 across a failover and a split, the audit passed, and the feed had all 708,553 commits. A span of 2 MiB took 330 KB in the archive, and about 430 KB more once sorted.

### Twelve minutes

`twinrun bench --scenario steady-state --dated-keys --rate 6000 --accounts 5000 --workers 4 --copies 2 --shards 1`, with a debug build on four cores of a host whose load average was over 100. The first keeper's files, in MB:

| Second | 60 | 120 | 210 | 420 | 707 |
| --- | --- | --- | --- | --- | --- |
| Log segments and blanks | 268 | 402 | 537 | 537 | 537 |
| Runs | 55 | 65 | 69 | 63 | 66 |
| Spare runs | 0 | 20 | 26 | 56 | 48 |

So the growth was the log filling. Each shard keeps 64 MiB from before its checkpoint, which takes minutes at this rate. Nothing was changed for it.
The scenario compares minutes 4 to 8 with minutes 8 to 12. Both runs passed the audit, refused every repeated key, and had a whole feed of 7.8 million commits. Both shed some calls, 737 and 16,218, and so missed the scenario.

| Each keeper, before and after | Disk, MB | Memory, MB | Open files |
| --- | --- | --- | --- |
| First run | 649, 644; 646, 669; 660, 629 | 696, 715; 616, 666; 718, 723 | 127, 123; 125, 125; 129, 128 |
| Second run | 642, 685; 683, 647; 661, 668 | 670, 732; 526, 588; 694, 738 | 129, 128; 132, 127; 132, 130 |

**Memory missed the 5%.** A keeper gives none back, and it rose in steps of the allocator's 32 MiB chunks. Two runs of nine minutes looked for a leak behind that, by giving freed memory back. These are the means of seconds 240 to 390, and 390 to 540:

| MB | First keeper | Second keeper | Third keeper |
| --- | --- | --- | --- |
| `MIMALLOC_PURGE_DELAY=0` | 379, 416 | 340, 326 | 345, 350 |
| With `MIMALLOC_ALLOW_THP=0` too | 322, 355 | 322, 327 | 360, 358 |

A leak for each cut or base was the first guess, but an idle archiver stayed at about 200 MB over 1,650 cuts, with a base due every 500 ms. The first keeper's rise under load is not explained.

## What a second look found

| Finding | Change |
| --- | --- |
| A child that a salvage or a spare's copy filled got only the pages on its parent's disks. It had no spans, or kept ones whose pages it had deleted, so its entities' older history could not be read. | Once the child has cleared its rows, the parent sends its archived spans. The child counts the other pages itself. Shipping the spans as ordinary rows would have counted each page twice, or never, by the order of arrival. |
| With one keeper down, a check of 24 histories took 60 s, as each read waited 500 ms for that keeper. | It is asked last, and the check takes 3 s. |
| After `recover`, a restore lacked a base. The slow check had left the survivor more than `--keep-archive` behind. | The expiry was right. The restore now names the cause, and the choice that is left. |

The simulator catches `history-span-sum` in 7 of 7 seeds, `history-child-spans` in 7 of 7, and `dated-child-buckets` in 6 of 8, each as `Progress`.

## What is left

- A replica that is filled from a snapshot or a backup gets rows of all ages in each file, which then stay until the newest has left.
- Merges above the first level, and the counting of an earlier release's pages, have no test.
