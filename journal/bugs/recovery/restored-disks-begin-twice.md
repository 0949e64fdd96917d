# Restored disks began a second timeline, and served old balances

**Found by** an independent tester (a model).

**How it showed.** Disks were saved just after a restore. Their cluster confirmed and archived a withdrawal of all 100, and the disks were put back. A read then gave 100.

**Cause.** Such disks have no timeline. They drew a new one, in whose folder the archive had no cut to lack.

**Fix.** The restore draws half of each disk's ID, and its first start the other half. An archive begins by noting the first halves that its timeline began with.
A restored keeper with `--archive` tells no peer that it waits until it has found no such note, and no timeline is drawn until every founder waits. So one keeper with the flag is enough.

| Option | Verdict |
| --- | --- |
| Refuse if another timeline has the same beginning | A second restore of one backup has it too, and is the manual's way out. |
| Derive the timeline from the restore | Two copies of the disks would share a timeline, and their links would mix. |
| Have the restore draw the whole ID | A fresh copy could then join the timeline that its original began. |
| Put the IDs in the cuts | The check would list and read every timeline, and one that cannot be read would stop it or be a guess. |
| **One object for each disk, beside the timelines** | **Chosen.** It is one read, and outlasts the deletion of the timeline. |

**Cost.** A restored cluster's first start waits for its archive. Two disks share a first half once in four billion pairs, which refuses a sound restore until it is repeated.

**What is left.** Disks that release 0.6 restored have no first half. An empty folder in the archive's place passes, as a new cluster may be given a new archive.

**Test.** `restored_disks_that_are_rolled_back_to_before_their_first_start_serve_nothing`.
