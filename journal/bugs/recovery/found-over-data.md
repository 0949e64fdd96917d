# `found` wrote over data that appeared after the keeper started

**Found by** a model that tested release 0.3.

**How it showed.** Three keepers started before their volumes were mounted, and waited. The volumes appeared, and `twinrun found` exited 0 and wrote a new timeline over
production's disks. The same happened after a `restore` into the folder of a waiting keeper: the cluster served the restored rows with the wrong shards, and with no service paused.

**Cause.** A keeper read its data directory once, at its start, and held no lock on an empty one.

**Fix.** A keeper that started empty reads the folder again each time it surveys or answers its peers, and once more under the folder's lock before it writes. If anything has appeared, it exits and
says so. `restore` checks that the folder is empty and marks it under the same lock.

The same mistake was in a keeper that had already joined from an empty mount point. Storage opens new files by path, so it would have written into the volume that was mounted later. A serving keeper now
looks at its folder's inode every 20 ms, and exits when it changes. A file that is made within those 20 ms can still land on the new volume, where it counts as damage to that one keeper.

A model that tested this fix found a gap between the two checks. A restored keeper that was waiting for its peers had neither, so it overwrote the `owner` and `view` of a volume that appeared meanwhile, and served on it.
A keeper whose folder holds data now watches the inode from before it first reads it.

Carrying on with the new contents, without an exit, was rejected: it would be a second way to start, and a supervisor's restart already does it.

**Cost.** One `stat` every 20 ms. A keeper needs one restart after a late mount.

**Tests.** `nothing_is_founded_over_disks_that_were_mounted_late`, `a_keeper_that_waits_with_data_stops_when_another_disk_takes_the_place_of_its_own` and `a_serving_keeper_stops_when_another_disk_takes_the_place_of_its_own`, in `crates/twinrun/tests/deployment/histories.rs`.
