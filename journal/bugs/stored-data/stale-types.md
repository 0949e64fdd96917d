# A client that outlived a deployment refused its new entity types

**Found by** a model that tested the Rust client on real processes, with no fault.

**How it showed.** After a build added the type `card`, `cancel` gave `Refused`, which says that the key is not used up, although it had cancelled the key. The history of an unwritten card was refused too.

**Cause.** The check for a misspelt type asked about the builds in the client's own view, which is renewed only when a shard moves. It also refused a type that a rollback had dropped, although the entity had state.

**Fix.** A type is refused only by the directory's own view, and a cancellation on an entity that has state never is.

**Cost.** A misspelt type costs a question to the directory. While that is down, its `cancel` is `Unavailable`, and a read says that it found nothing.

**Test.** `a_client_that_outlives_a_deployment_knows_its_new_types` in `crates/twinrun/tests/handlers/builds.rs`.
