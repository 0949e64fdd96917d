# A "full" backup had none of the history that had moved to the archive

**Found by** an independent tester (a model), on real processes.

**How it showed.** After 300 commits had moved to the archive, a backup was taken and verified. Restored with no archive, it gave none of them.

**Cause.** A backup copied the shards' rows, which only name an archived span.

**Fix.** `crates/backup/src/archived_history.rs` has the keepers fetch each span, checks it against its shard's seal, erases deleted entities' commits, and writes the shard's file again with those rows in their old places.
The file's head keeps the proof and the sum that the replicas agreed on, beside the new sum (`Basis::Rejoined`). A restore needs nothing new: that history is replicated, erased, expired and archived again like any other.

| Option | Why not |
| --- | --- |
| Say that it is left out | The history is still lost with the archive. |
| Keep the objects in a folder on each restored keeper | Nothing would replicate, erase or expire them. |
| Bring the rows back in the restore's log | Every replica would hold all history in memory until the first proof. |
| Store them hidden, and log an item that shows them | A snapshot, a purge or the store's own dropping of old history could come before that item. |

`--without-archived-history` is a new flag. Without it, a cluster whose archive is lost could never be backed up again.

Expiry deletes only under a cluster's own timeline, and a fenced cluster's keepers exit. So it takes nothing from a replacement, nor now from a cluster that is restored from a backup.
A `--copy` that is restored from the archive still reads its original's objects, and loses them when the original's `--keep-history` and `--keep-archive` have passed. It inherits those times, so that matters only if its own are made longer.

**Tests.** The two in `crates/twinrun/tests/backup/whole_history.rs`. Both failed before the fix.

**Cost.** A backup, and a restored cluster's disks, are as large as all kept history. Both halves of a split get their own copy of what came before it.
A shard's file with such history is written twice, and read again. A backup fails while the archive is down, unless it has the flag. The new kind of head is part of backup format 6.
