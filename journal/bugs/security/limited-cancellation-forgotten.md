# A limited token's cancellation was forgotten once another handler used the key

**Found by** an independent tester (a model), on real processes. No release had it.

**How it showed.** A token for transfers cancelled a key, and a deposit then used it. The token's repeated cancellation and its recall got 403, and its transfer got 422.

**Cause.** The deposit's outcome replaced the bar, and dropped its handlers.

**Fix.** The row keeps them after its own handler, and recalls, repeats and cancellations look at them first. While the other handler runs, they get 503.

**Cost.** Such a row has 4 more bytes for each cancelled handler.

**Test.** `a_cancellation_outlasts_another_handlers_use_of_its_key` in `crates/shard/src/tests/reach.rs`.
