# Large later effects kept a restored cluster from starting, with the old one fenced

**Found by** an independent tester (a model), on real processes.

**How it showed.** After the chosen time, 1,000 payouts of one shard had requests of 10 KB. `restore --replaces --until` exited 0 and fenced the old cluster.
The new shard never got a leader: "a message of 20360701 bytes is too large for this link".

**Cause.** A restore put 1,024 items in an entry, whatever their size. And before the fence it checked only the cut, and not the log that it adds.

**Fix.** `next_entry` in `crates/keeper/src/restored_log.rs` ends an entry by bytes, as a leader does. Before the fence, `Backup::rehearse_start` loads each shard in a scratch folder, checks the size of each entry and applies it.
The command also checks first that it can write its destination: one that it could not write had fenced the old cluster too.
A destination that fills up still fails after the fence. The same command then works on a larger disk.

A refusal in `entry::build` was not added, as a leader could do nothing with one but stop.

**Tests.** `every_entry_fits_a_link_however_large_the_later_effects_are` and `a_restore_that_cannot_write_its_cluster_fences_nothing`. Both failed before the fix.

**Cost.** The restore that writes the fence loads every shard once more.
