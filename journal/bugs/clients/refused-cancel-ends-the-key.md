# A cancellation said that it had changed nothing, and had ended the key

**Found by** an independent tester (a model): the first case on real processes, and the second by reading.

**How it showed.** A caller was ahead of a deployment, and its `cancel` got `unknown_type`. After the deployment, its key gave `Cancelled`. A Rust `cancel` could also give `Overloaded` after an earlier send of it was logged.

**Cause.** The type was checked after the cancellation. `Open::overloaded` had its own list of the calls that write, which lacked cancellations.

**Fix.** The type is checked first. If it does not exist, a key that has run still gets its outcome, and any other is refused untouched. `overloaded` asks `may_write`, as refusals do.

**Also considered.** Sending nothing until the type is proven. With no worker up, a first payment to a new entity could then not be stopped. So after half the wait the cancellation is sent, and gives `Unavailable`, as before.

**Cost.** While no worker has told this client the types, a cancellation takes effect later: by up to a second if the entity has a state, and otherwise by up to half its wait. A misspelt type costs a recall.

**Tests.** `a_cancellation_that_is_refused_for_its_type_leaves_the_key_unused` in `crates/twinrun/tests/handlers/builds.rs`, and `a_cancellation_that_may_be_logged_is_not_called_overloaded` in `crates/client/tests/calls.rs`.
