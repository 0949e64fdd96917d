# The scrub passed files that would not load

**Found by** models that tested release 0.3.

**How it showed.** A bit was flipped in each run's footer on a running keeper. Two scrubs found nothing wrong, and after a restart all 41 stores started empty. Damaged manifests and deleted runs passed too, and the log was never read. Such damage
could gather on all three keepers until they restarted.

**Cause.** The scrub read only the blocks of runs, through files that were already open.

**Fix.** Each scrub of a store also reads its manifest and every footer from the device, by path. That runs on the thread that saves checkpoints, so none is replaced meanwhile. A store that fails is rebuilt from its peers.

A thread reads each log segment in the same way. The writer then moves what it can read out of a damaged segment and all before it, with the code that frees sparse segments, and deletes them. Stopping the keeper was rejected: its restart would cut every
shard's log at the damage, even at a record that nothing needs.

**Cost.** The log and the footers are read once more every 10 minutes.

**Tests.** `crates/storage/src/tests/scrub.rs`.
