# An erasure missed a keeper that held no shard

**Found by** a model, by reading.

**How it showed.** A drained keeper's log files, divergence reports and last error kept the data of an entity that was deleted later.

**Cause.** Only shards are told of deletions, and only a replica began a purge of the log.

**Fix.** A keeper with no shard of entities purges its log, when its last one leaves and at each start. It takes users' data out of its reports as an erasure would.

**Cost.** Such a keeper's divergence reports lose their inputs and states after a quarter of `--erase-within`, even if nothing was deleted.

**Test.** `leftovers::an_erasure_reaches_a_keeper_that_holds_no_shard`, in the `backup` tests.
