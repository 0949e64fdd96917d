# A timeout round an inline effect held its entity for five minutes

A model that tested release 0.3 put a timeout of 1 s round an inline payout and a lookup, and had the bank take 1.5 s once. The entity answered 503 for 300 s, and the invocation
then failed for good. The test kit gave 503 at once instead.

The effect's time counted against the timeout, and every resumption starts from the effect's answer. So the timeout was due at once each time.

A timeout's time now starts again at an inline effect's outcome. Only the lead's timer moves. The deadline that the tape seals stays, so stored tapes replay as before.
Adding only the effect's time was rejected: a timeout that had a millisecond left would still end every resumption in the same way.

The kit now resumes an invocation that cannot go on after an inline effect for 300 s, as a cluster does, and `docs/guide/handlers.md` gives that limit.

The cost is that a timeout round `n` inline effects may last `n + 1` times its length, besides their own time.

Tests, in `testing/handlers/tests/context.rs`: `a_timeout_starts_again_after_an_inline_effect` and
`an_invocation_that_cannot_go_on_after_an_inline_effect_is_tried_for_five_minutes`.
