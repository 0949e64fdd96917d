# A restored cluster could start empty

**Found by** a model that tested restores on real processes.

**How it showed.** The backup was restored on one founder only, against the manual, and the cluster began. That keeper came back on an empty folder before its peers had copied it. Every `/healthz` was 200, and all 30 accounts read 404.

**Cause.** One restored keeper for each shard was enough to draw the timeline. After that, three empty replicas found a shard like any new one.

**Fix.** The timeline is drawn only if each shard has two restored keepers, so that one lost disk leaves one. Otherwise the first restored keeper exits and says so.

**Cost.** A restore on one keeper no longer starts. If both restored disks of a shard are lost before its third keeper has a copy, it still starts empty. That is two faulty keepers, and the backup is untouched.

**Test.** `a_cluster_does_not_start_on_one_restored_disk` in `crates/twinrun/tests/backup/histories.rs`.
