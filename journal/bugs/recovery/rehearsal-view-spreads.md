# One disk's view from a rehearsal made sound keepers delete their replicas

**Found by** a model that tested release 0.3.

**How it showed.** One keeper booted on a rehearsal's disk and was refused. After 12 s of silence from the others, they all took its view. They deleted 8 replicas, among them both sound copies of two shards, and paid a bank
that was paused. With the disk's logs deleted, it needed no silence.

**Cause.** The highest version won. Only the logs beside a view could give it away, and that finding lapsed in a silence. The directory's leader put its own keeper's view in place of the logged one if the version was higher.
And a view alone deleted replicas.

**Fix.** A view is unproven, corroborated or proven, and that is never stored. In any doubt a keeper asks the directory, whose answer replaces its view even with a lower version. The directory takes a keeper's view only after a forced
recovery. An unproven view sends no effect, starts no split or move, and is shown to clients and new keepers as version 0, so a new keeper cannot corroborate the one that it learnt from. A replica is deleted only once its shard's leader shows a committed
log that does without it and continues its own. `docs/internals/replication.md` has the rules under "Views".

**Rejected.**

- Mending the 10 s timer. It leaves the disk with no logs.
- Storing the directory's proof and lineage with the view. A rehearsal's proofs are valid, and a keeper with no replica of the directory has no lineage to compare them with. That the directory serves *now* is the one thing that a disk cannot show.
- Letting any proven view replace a higher unproven one. A keeper that was cut off has a proven view that is old, and would take restarted keepers back to before a pause.

**What went wrong on the way.** At first a leader offered the directory a peer's newer view in any term. Seed 1398 of the simulator founded a restored directory with a rehearsal's view that way. And the question to the directory
spread a false leader's name to that very keeper, which then believed that it led, so keepers now ignore hearsay about themselves.

**Cost.** A keeper's start adds entries to the directory's log. A keeper whose view no peer shares sends no effects until the directory is back. A replica that has moved is deleted one round trip later, and stays on the disk if its keeper
restarts in between.

**Tests.** In `testing/sim/tests/cases/views.rs`: `a_refused_keeper_does_not_spread_its_view_after_a_long_silence`, `the_directory_replaces_a_rehearsals_view_that_no_log_gives_away`,
`a_rehearsals_view_sets_no_policy_and_no_placement_while_the_directory_is_down` and `a_replica_is_deleted_only_on_the_word_of_its_own_shard`. In `crates/twinrun/tests/deployment/addresses.rs`: `a_view_that_only_one_disk_speaks_for_outranks_no_other`.
