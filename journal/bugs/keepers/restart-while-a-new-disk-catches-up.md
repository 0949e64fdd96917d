# A restart stopped a shard while a new disk was catching up

**Partly fixed.** Nothing is lost.

**Found by** the simulator, with seed 90086833 at `fc8228c0`. A model then showed it on real processes.

**How it showed.** A shard had two voters, and its third keeper had missed their last unanimous election. One voter started on an empty disk. The other won a new election, and both restarted before the
snapshot had arrived. The shard then had no leader, and `status` called the empty disk old.

**Cause.** After a restart, the holder of an election needs a peer to show it too, or to show itself to be the faulty keeper, as the election could be [a rehearsal's](../recovery/rehearsal-wins-idle-shard.md).
An empty disk counted as faulty only if the membership did not list it, because a listed one may be sound and never have been sent an entry. But the holder's own election had just listed the new disk.

**Fix.** An empty disk also counts as faulty if the last membership with voters lists another disk for its keeper (`replaces_an_elector` in `replication/src/forks/mod.rs`).
The same log without its last, voterless elections already counted that disk as faulty. It costs nothing, and changes no format.

**Test.** `both_voters_restart_while_one_copies_the_shard_to_an_empty_disk` in `testing/sim/tests/cases/rehearsals.rs`.

## What is left

A new disk that has been sent the beginning of the log is no longer empty. If it lacks the election when the holder restarts, it passes for an old disk, and the shard stops. That was shown on real processes too.
The cause is that of [a lost log beside an older store](../recovery/lost-log-looks-like-an-old-disk.md). Starting that keeper on an empty disk again ends the stop.

**Rejected.** Counting every disk that has replaced another as faulty, empty or not. A rehearsal may have begun with a copy from before the replacement, and would then win over a keeper that has long since healed.

`one_of_two_voters_may_restart_while_the_other_is_sent_the_log_on_a_new_disk` in `testing/sim/tests/cases/known_issues.rs` is expected to fail. Before that it requires that an empty disk ends the stop with nothing lost.

Its expected failure passes in 0.5, as [a home for each disk](../../design/home-of-a-disk.md) made it needless to doubt a running peer. A holder of the election that restarts before any peer has shown it can still wait.
