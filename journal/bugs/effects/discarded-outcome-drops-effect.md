# Discarding an outcome handler dropped an effect that a webhook had settled

A model that reviewed the fix in [bug-stuck-effects](stuck-effects.md) found it. A handler settled a payout as performed, and the outcome handler then failed after an inline
effect and was parked. `sends discard` should have made the payout `unknown`. It was in no list, and its entity never heard.

The row of such an effect was deleted when the outcome handler's call was posted, and not when that call committed. The discard found no row.

The row now keeps the handler's settlement in `deferred` until the outcome handler commits, and is deleted only then. No stored form changes, and entries of earlier releases give the rows that they gave.
Rebuilding the row from the discarded call was rejected: the call has neither the service nor the request.

It costs one more write of the row for each effect that a webhook ends, which is listed as `settled` for that moment.

Test: `an_effect_that_a_handler_settled_as_performed_is_kept_until_its_outcome_handler_commits` in `crates/shard/src/effects/tests/stages.rs`.
