# Removing a staged build's worker activated that build

**Found by** an independent tester (a model), by reading.

**How it showed.** With the active build on less than a crew, the removal of any worker let the largest build take over. If that failed its check, `node remove` refused to remove its workers, and advised removing them.

**Cause.** The directory looked for a successor after every removal.

**Fix.** It does so only after the removal of one of the active build's workers.

**Cost.** Replicas go by this from version 8 on.

**Test.** `removing_the_workers_of_a_staged_build_does_not_activate_it` in `crates/shard/src/directory/tests.rs`.
