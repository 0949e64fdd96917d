# A cancelled timer stayed parked if it had had an inline effect

**Found by** an independent tester (a model), on real processes.

**How it showed.** A timer declined after an inline effect, and was parked. Its entity cancelled it. `twinrun sends` still listed it a minute later, while an export left it out.

**Cause.** A cancelled timer ends at its next try, and such a one has none.

**Fix.** When a timer is parked with no further try, its row records the send. The cancellation then ends that send.

**Cost.** The row has an extra field, from protocol 8 on. A timer that release 0.5 has parked lacks it, and an operator discards that one.

**Test.** `a_timer_that_is_parked_after_an_inline_effect_ends_as_it_is_cancelled`.
