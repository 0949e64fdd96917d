# `cancel` under a misspelt type said that the payment was stopped

**Found by** a model that tested the system.

**How it showed.** A deposit committed on `account/a`. Cancelling its key on `acount/a` answered `cancelled: true`, on which a caller pays again. `twinrun history acount/a` gave an empty statement and exit 0.

**Cause.** The check of a type lived in the HTTP server, which made it only for reads. It also passed every type while a build was on trial.

**Fix.** The check is in the Rust client, which the server and the commands both use. A cancellation that finds nothing makes it, and so do an empty history and `twinrun get`. It asks the build on trial too.

**What is left.** Only workers know the types, and a cancellation needs no worker. So a misspelt type passes if no worker answers within a second and the client has not learned the build's types before. Refusing to cancel without workers was rejected, as that is when callers most need to. [A later fix](cancel-of-unchecked-type.md) closed that for cancellations.

**Cost.** One question to workers for each client and build. Up to a second for each cancellation while none answers.

**Test.** `a_misspelt_type_is_not_taken_for_an_entity_on_which_nothing_ran` in `crates/twinrun/tests/api/cancel.rs`.
