# An erasure's rewrite of undated keys can take gigabytes of memory

**Found by** an independent tester (a model), by reading.

**How it showed.** In a test, a purge merged all runs that share a locator on the disk into one. For 32 GiB of keys, the finder put the memory at 2 to 3 GB on each replica.

**Cause.** A purge rewrote one bundle at a time, and that bundle has all of a shard's old keys. A run's whole locator is in memory while the run is written.

**Fix.** It rewrites each of those runs by itself, without the rows that later runs replace, and then writes their locator again.

**Cost.** Each row is looked up in the old locator. The disk still needs room for the whole bundle. A run that release 0.5 has already merged in this way stays as large.

**Test.** `a_purge_drops_old_versions_of_ids_without_merging_more_than_the_cache_allows` in `crates/storage`.
