# A client from before the first build took a misspelt type for an empty entity

**Found by** reading the code, after CI had failed `a_misspelt_type_is_not_taken_for_an_empty_entity` once.

**How it showed.** A Rust client that had connected before any worker joined never refused the type `acount`, so a history of `acount/alice` was empty. A keeper's HTTP port does the same until its view has the first build.

**Cause.** The check gave up if its view had no active build, and a client's view is renewed only when a shard moves.

**Fix.** It asks for the directory's view then.

**Cost.** In a cluster that has never had a worker, each read that finds nothing costs a question to the directory.

**Test.** `a_client_from_before_the_first_build_knows_a_misspelt_type` in `crates/twinrun/tests/handlers/admin.rs`.

**The test that CI failed.** Its message was not kept, and 64 runs on a busy host passed, so this bug is only one of two possible causes. The other is the test: it expected the refusal at once, although a read waits only a second for a worker's
list of types. It now repeats a read that says that it found nothing, and requires the refusal of all three reads at every keeper, where it tried each at one.
