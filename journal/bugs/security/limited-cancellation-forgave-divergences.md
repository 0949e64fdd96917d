# A limited token's cancellation cleared the divergences of another handler's request

**Found by** reading the code. No release had it.

**How it showed.** A request had diverged and was waiting for its caller's repeat. A token for other handlers cancelled its key, and the request had all its retries again.

**Cause.** Divergences are counted by key, and every cancellation cleared them.

**Fix.** Only a cancellation for all handlers clears them, at replicas and at the leader.

**Cost.** If the token cancels its own diverged request, the count stays stored, as it does for a request that its caller abandons. Another handler that uses the key then has fewer retries.

**Test.** `a_cancellation_for_another_handler_forgives_no_divergence` in `crates/shard/src/rejections.rs`.
