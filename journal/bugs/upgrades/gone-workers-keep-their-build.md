# Workers that were gone kept a dead build active

**Found by** a model that tested the Helm chart.

**How it showed.** After going from 13 workers to 7, a new image restarted all 7. The old build stayed active on its 6 dead names, and all calls waited.

**Cause.** The directory counted every listed worker.

**Not fixed.** `node remove` of the workers that are gone, or `build activate`, ends the wait.

**What was tried and failed.** A restarted worker asked the active build's workers through a keeper. If fewer than two crews answered, its own build took over with two crews.
An independent tester (a model) broke that in three ways, and it was undone, as a question cannot tell a worker that is gone from one that is cut off:

- One keeper's broken link, or a pause of 3 s, activated a build on 4 of 16 workers. It stored a later schema, and so could not be rolled back.
- A build took over on one live worker and three dead ones, and all calls got 503.
- After such a takeover, one restart with the old program made the dead build active again.

**Alternatives.** A notice from each worker that stops was not built. It would miss those that are killed, and a full stop would look like a scale-down.

**Tests.** `known_issue_workers_that_were_stopped_for_good_do_not_keep_their_build_active`, which is expected to fail, and
`a_pause_of_the_active_builds_workers_activates_no_half_deployed_build`, both in `crates/twinrun/tests/handlers/deployments.rs`.
