# Workers that were gone kept a dead build active

**Found by** a model that tested the Helm chart.

**How it showed.** After going from 13 workers to 7, a new image restarted all 7. The old build stayed active on its 6 dead names, and all calls waited.

**Cause.** The directory counted every listed worker.

**Fix.** A restarted worker's check also asks the active build's workers. If fewer than two crews answer, its join says so, and its build takes over if that has two crews. Silence alone still deploys nothing.

**Cost.** Version 8 has a new change of the view. A check can wait for silent workers.

**Alternatives.** A notice from each worker that stops was not built. It would miss those that are killed, and a full stop would look like a scale-down.

**What is left.** Workers that go only after the last restart, or that leave fewer than two crews, still need `node remove`.

**Test.** `workers_that_were_stopped_for_good_do_not_keep_their_build_active` in `crates/twinrun/tests/handlers/deployments.rs`.
