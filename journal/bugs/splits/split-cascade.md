# A shard that split for its size split again at once

**Found by** a model that tested release 0.3.

**How it showed.** An idle shard of 1.4 GiB split in half, and 8 s later the parent split again. Shards never merge.

**Cause.** The size came from the store, which has the moved rows until they are pruned. The next split then broke off the pruning.

**Fix.** A shard does not split for its size until its last split has pruned. It may still split for its load. Estimating the size from the share of slots was rejected, as rows need not be spread evenly.

**Cost.** A shard that is several times too large waits for each pruning before it halves again.

**Test.** `a_shard_that_splits_for_its_size_does_not_count_the_rows_that_have_moved` in `testing/sim/tests/cases/splits.rs`. It ends with 4 shards without the fix, and 2 with it.
