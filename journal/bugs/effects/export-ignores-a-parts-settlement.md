# An export showed an effect as open that a callee had settled

**Found by** a model, by reading.

**How it showed.** A callee settles an effect, and its part is still on its way at the cut. The export had the callee's new state, and the effect's earlier one.

**Cause.** A cut counted a part's state, sends, timers and effects as stored, but not its settlements.

**Fix.** The export applies them, with the functions that the shard uses. It looks through the cut's open parts once for each effect.

**Test.** `an_effect_is_settled_once_a_part_that_settles_it_is_decided`.
