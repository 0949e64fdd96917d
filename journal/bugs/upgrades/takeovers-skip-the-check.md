# Builds took over without the check against stored data

**Found by** an independent tester (a model), on real processes, and by a model that read the code.

**How it showed.** After a rollback, a worker of the withdrawn build joined with a program that could not read the data. The operator then restarted the rest, which exited, and calls got 503. `node remove` could activate such a program too.

**Cause.** A worker checked its program only if it had last run the active build. A removal checked nothing.

**Fix.** Every known worker checks a new program, and so does any worker once the active build has none left. `node remove` checks the build that it would activate. The directory, the worker and the command share the rules in `crates/proto/src/deployment.rs`.

**Cost.** More workers may ask for a sample while no operator has chosen a build. The removal that causes a takeover reads every entity, and needs every shard and a worker of that build.

**Alternatives.** None was tried.

**What is left.** [The design](../../design/rollbacks.md#what-is-left) lists the gaps in the check itself.

**Test.** `a_worker_of_a_rolled_back_build_checks_its_next_build_against_stored_data` and `no_removal_hands_the_entities_to_a_build_that_cannot_read_them` in `crates/twinrun/tests/handlers/deployments.rs`.
