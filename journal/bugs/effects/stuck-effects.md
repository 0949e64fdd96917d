# An entity, a refund or a send was stuck, and every command was refused

Models that tested release 0.3 found three such states, with no fault.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An orphan was settled as not performed while its repair waited for an inline effect. The entity never served again. | The called-off repair's send ended, and its suspension stayed. | That settlement is refused until the repair ends. If an earlier release logged one, the repair's effects are orphaned, and `--close` does so for an entity that is already stuck. |
| An outcome handler declined after an inline effect. The refund never came. | It could not be retried, as it had had effects, nor discarded, as an effect waited for it. | It can be discarded. The effect is then `unknown`, and a settlement runs the handler afresh. |
| Sends that had been in a run behind an inline effect could not be bounced. | They stayed open at the leader, and every open send counted as running. | One that only waits is closed, and read from its row again. |

Letting `sends retry` post a fresh outcome was rejected, as a plain retry would then repeat inline effects under new keys. A repair that has been called off can now be discarded too.

A model that tested this fix on real processes discarded the outcome handler of an effect that was in conflict. That made it unknown, so running the settlement file again
refunded a paid payout and listed nothing. A conflict now stays listed. Test: `a_conflict_stays_listed_when_its_outcome_handler_is_discarded`.

An operator may have to repeat a settlement once the repair has ended.

Tests: the `repairing` row, `closing_frees_an_entity_that_an_earlier_release_left_to_a_repair_that_had_ended` and
`an_effect_whose_outcome_handler_is_discarded_is_unknown_and_can_be_settled` in `crates/shard/src/effects/tests/stages.rs`.
