# No check would have noticed a missing sync

**Found by** a model that read the tests.

**Cause.** A killed process loses nothing that it has written, synced or not. The tests that cut the power of a real file system need root, so they were ignored, and nothing ran them.

**Fix.** `.ci/real-disks` runs them wherever an image can be mounted. It keeps the images in memory, and takes about a minute.

**What it catches.** We took out seven syncs, one at a time.

| The sync of | Caught |
| --- | --- |
| an append to the log | yes |
| the log's folder, after a new segment | yes |
| a store's new run | yes |
| a new manifest | yes |
| the store's folder, after the manifest's rename | yes |
| the store's folder, before that rename | no: ext4's journal keeps the two in order anyway |
| a file that is about to be read at a start | no: dropping its pages begins to write them too |

The syncs of a keeper's own small files, such as its view, are outside these tests.
