# What a start may trust after a failed sync

**The problem.** A keeper aborts when a sync fails. But Linux keeps the pages that it could not write, and marks them clean. The next
process read them back, synced with success, and appended after them. After a remount the log had a hole, and recovery cut off all that
had been confirmed since.

`a_failed_sync_loses_nothing_that_is_confirmed_before_or_after_it` stages this with ext4 in an image whose free blocks are holes in a
full tmpfs. Its first version passed on the faulty code: the writer saved checkpoints all the time, so a checkpoint's sync failed first,
or covered the lost entry. Half of its rounds now write only the log, and the faulty code failed within a second.

| Option | Verdict |
| --- | --- |
| Write the last segment's bytes again, and sync | Not tried. It trusts the file system's bookkeeping for blocks whose write has just failed. |
| Copy the last segment to a new file | Sound, but a keeper must start on a full disk. |
| Read with `O_DIRECT` | It leaves the false pages in the cache, under a file that is reused later. Some file systems refuse it. |
| Leave a marker before aborting | The disk has just refused a write. And a killed process never learns that its pages failed. |
| **Sync, drop the cached pages, and read** (`33b0ca1`) | One call. Every start reads the log from the device. |

Runs, manifests and the small files need nothing: each is named only after its own sync has succeeded. The `format` file is
overwritten in place, so it is read like the log.

No test without root can make the cache and the device differ. So CI checks, by the kernel's own count, that a start reads a cached log from
the device. The `failed_sync` fault of the simulator and the chaos test covers the rest: the keeper stops, and part of the write is gone.

## Reads that fail afterwards

Once a failed read no longer counted as damage, the test of failed syncs failed in 6 of 6 runs. On Linux 7.3, ext4 goes on listing a range whose write-back failed as awaiting allocation. With its pages dropped,
every read of it gives `EIO`, also with `O_DIRECT`, until the volume is mounted again.

Release 0.4 took any such error for damage, and set the whole segment aside, confirmed entries included. The test could not notice that, as it threw away what the first writer had confirmed, and checked only the second.

The test now requires both writers' entries after the next mount. The second may refuse to start only while the test itself cannot read a segment. Asking the file system which ranges have no blocks, and reading those as zeros,
would save the mount. It was not built: it is a case for one kernel's behaviour, and a volume that has failed a write needs an operator anyway.

The test is still as strict for the first fault: with the call that drops the cached pages taken out, it failed in 1.3 s. Unchanged, it passed four runs of five. In the other, the open after the remount failed and the image stayed busy,
probably because another program's mount namespace had taken a copy of the mount.

That guess was right. When it failed again, the kernel's log showed the file system alive for 28 s after its `umount`. Beside a loop of `unshare --mount sleep 1`, the test failed in the same line in three runs of three.
`.ci/real-disks` now runs in a mount namespace of its own, and beside the same loop it passed three of three.
