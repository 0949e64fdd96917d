# After a restore, a payout had the key of another customer's

A model that tested restores on real processes found it. A backup held an effect with a handler's deferred settlement. After the restore its outcome handler issued a second payout, under the key that
the old cluster had given to another entity's payout after the cut. A bank that deduplicates paid nothing, and answered 200.

A send's ID is its epoch and its position, and each leader draws a new epoch. But a restore writes entries of its own before the first leader's, and those can post sends. They did so in the old leader's
epoch, at positions that the old cluster went on to use.

The restored log now begins an epoch first. It is a hash of the shard's head and the backup's time, so keepers that restore on their own write the same log. Two restores of one backup share it,
and post the same sends in it. Putting off only the deferred settlement was rejected, as any other send from those entries would have the same fault.

It costs one item in each restored shard that has open effects.

Test: `what_a_restore_sends_has_ids_that_the_old_cluster_never_gave_out` in `crates/keeper/src/image.rs`.
