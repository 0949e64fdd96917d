# Telling the archive from an empty folder

## The problem

A folder whose volume is not mounted is empty and writable. When all keepers saw one, they took it for an archive that had yet to begin.
A test found that history moved there, and was missing once the volume was back. The cuts were worse. In a story with real processes, two payouts were released by cuts in the empty folder, the site was
lost, and the cluster that was restored from the real volume paid both again.

## Options

| Option | Result |
| --- | --- |
| Refuse a folder that does not exist | Built first. A mount point exists. |
| Begin only where most keepers have left a mark | Built next, and kept for the very beginning. It catches one keeper with a missing volume, but not a file server with one. |
| Before a shard drops a span, read the one that it moved last | Built, and dropped. It guards neither a shard's first span nor cuts, and one span that was lost for good would hold all later history on the disks. |
| Each cut checks the cut before it | Not built. After a restart of all keepers, none knows that there was one. |
| A mark on each keeper's own disk | Not built. A new disk lacks it, and giving up a lost archive would take a command on every machine. |
| **A logged ID, which names an object** | Chosen. It is one check, in the code through which every write and listing goes. |

The ID is random, so a folder in which an earlier archive began does not pass for the present one.
A folder is checked before a write and after it, and then the written object is looked for, as a volume can go and return during one write. S3 gets only the first check, which costs a `HEAD` for each object.
Listings are checked too. A keeper that saw no cuts just before the volume returned could otherwise have written cut 1 again, once that had expired.

## What it cannot know

An archive that begins in an unmounted folder, as at the first start of a cluster or of a restored one, is the archive. Once the volume covers it, keepers stop writing and say why, and its objects must be copied onto the volume.

The keepers' edit that logs the ID at first counted as any other edit of retention, and an operator's command in that moment was refused as late. The archive is now a subject of its own.

## Expiry and restores

Another test found that `--keep-history` deleted spans which kept cuts still named. Expiry asked the running shards what they had dropped, but their policy may be the very mistake that a restore is to undo.
It now reads the oldest base that it keeps, which it read back anyway, and deletes only the history that this base has expired. So history leaves the archive only if `--keep-archive` is set too.
