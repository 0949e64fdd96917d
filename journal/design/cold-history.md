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

## What is left

- A replica that is filled from a snapshot or a backup gets rows of all ages in each file, which then stay until the newest has left.
- A child that is salvaged after its parent has dropped more history may lack those spans, and keep some of its parent's pages for ever.
- Merges above the first level, and the counting of an earlier release's pages, have no test.
