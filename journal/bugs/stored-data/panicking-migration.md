# A migration that panicked used up its idempotency key

A model suspected it from reading release 0.3, and the test kit confirmed it. A `State::migrate` that returned an error gave 503, as the manual says. One that panicked, as an `unwrap` on an
unexpected stored value does, gave a final `handler_failed`, and made a send with a bounce handler bounce.

The panic was taken for the handler's own. Any panic while state is decoded now gives 503, so the call goes through on a corrected build. The cost is that such a caller repeats its
call until that build is active.

Test: `a_migration_that_panics_waits_for_another_build` in `testing/handlers/tests/lossless.rs`.
