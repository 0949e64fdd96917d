# A repeated call forgets its inline effect's `Retry-After`

**Found by** a model that tested the connectors on real processes.

**How it shows.** The bank answered an inline payout with 429 and `Retry-After: 600`, and the caller repeated its key after each 503. The bank was asked again after 32 and 63 s. Nothing was paid twice.

**Cause.** The effect is withdrawn after one timeout, which deletes its row and the pause in it. The repeat issues it afresh, and the service's own pace holds for at most 30 s.

**Fix.** A withdrawal keeps the rest of the pause in a row of the entity, under the effect's key, and the repeat takes it from there. The entity's next inline effect drops the pauses that have ended, so a caller that never
repeats leaves one small row. Keeping the pause in the leader's memory was rejected, as a pause can last a day and outlive many leaders.

**Test.** `the_repeat_of_a_withdrawn_inline_effect_waits_out_its_pause` in `crates/shard/src/effects/tests/mod.rs`.
