# A restored cluster activated its first build unchecked

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster with states of schema 2 was restored, and workers of schema 1 were started. They became active, and calls got 503.

**Cause.** A worker checks its build against stored data if it may take over from the active build. A restored cluster has no active build, so it counted as a new and empty one.

**Fix.** The first build of a restored cluster is checked like any that takes over. Nothing else was tried.

**Tests.** `a_build_that_cannot_read_the_restored_state_does_not_join` and `the_first_build_is_a_deployment_only_in_a_restored_cluster`.

**Cost.** The first workers after a restore wait for that check. A backup names no build, so any that can read the data becomes active if it joins first, even one that was only on trial.

**A bug that the fix brought.** An independent tester (a model) restored to before a deployment, and the build of that time was refused. The restore had queued a later deletion, for which that build had no handler.
The sample now leaves such deletions out (`a_deletion_that_a_restore_has_queued_asks_nothing_of_a_build`). Under a build with no deletion handler they are parked, and `twinrun sends` lists them.
