# A lost log looks like an old disk, and stops a shard

**Open.** Nothing is lost.

**Found by** the simulator, with seed 86000452 at `4bd0784d` and at `ce3e9fd2`. It has not been shown on real processes.

**How it showed.** All three keepers restarted and elected a leader. One was still fetching a snapshot, so the other two went on as the only voters. A quarter of a second later the leader lost its log and kept its store.
That store and the snapshot both ended just before the election. All three keepers ran, and the shard had no leader for the remaining five minutes.

**Cause.** Only one replica still had the election. A replica with such an election wins only once a peer shows it too, or shows itself to be the faulty one, as the election could be
[a rehearsal's](rehearsal-wins-idle-shard.md). A keeper shows a lost log only if its store is empty too (`has_lost_log` in `replication/src/forks/mod.rs`). With a store it passes for an old disk, so this is
[the stop that an old disk causes](running-rehearsal-wins-idle-shard.md), reached by another fault. The other two cannot win either, as the holder of the election refuses them its vote.

**No fix was tried.** The damaged keeper had a new disk ID, which the membership did not list, so it could perhaps be told from an old disk. That would loosen a guard against lost commits, and needs the model checker.

**Way out.** Start the damaged keeper on an empty disk.

**Test.** `one_of_two_voters_heals_from_losing_the_log_that_held_their_election` is expected to fail. Before that it requires that an empty disk ends the stop with nothing lost.

Its expected failure passes in 0.5, as [a home for each disk](../../design/home-of-a-disk.md) made it needless to doubt a running peer. A holder of the election that restarts before any peer has shown it can still wait.
