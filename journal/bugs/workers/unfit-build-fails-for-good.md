# A build that could not store a state failed its calls for good

**Found by** a model on real processes.

**How it showed.** A new defaulted field took a state from 540 KB past 1 MiB, or a `migrate` returned an infinity. Calls got a final 500 that outlasted the rollback, and sends bounced.

**Cause.** Both showed only at the commit, where they were taken for the handler's own failure.

**Fix.** When a commit cannot encode its state, the stored one is read again. If this build could not store even that, the call gets 503.

Refusing at the read was rejected, as a handler that shrinks or mends such a state commits today.

**Cost.** One more decoding and check for a commit that fails so.

**Test.** `a_build_that_cannot_store_what_it_has_read_waits_for_another` in `testing/handlers/tests/lossless.rs`.
