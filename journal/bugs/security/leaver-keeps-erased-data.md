# Erased data stayed in the log of a keeper that a shard had left

**Found by** an independent tester (a model), on real processes.

**How it showed.** An entity of a large shard was deleted. The small shards ended their erasures first, and the cluster then went from five replicas to three. The state stayed in the logs of the two keepers that the large shard had left, with no warning.

**Cause.** All shards of a keeper share its log. A purge by the small ones only moved the large one's live entries to new files, and no purge followed its leaving unless the keeper had no shard left.

**Fix.** A keeper that knows of any erasure purges its log whenever a shard leaves. To purge at every start too would copy the log of clusters that delete nothing, and remove damaged files that were set aside.

**Test.** `a_keeper_purges_its_log_when_one_of_its_shards_leaves_after_an_erasure`.
