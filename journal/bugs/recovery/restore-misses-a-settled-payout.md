# A restore left out a payout that was settled as performed, and a late retry paid it again

**Found by** an independent tester (a model), with two restores in a row.

**How it showed.** A call made two inline payouts after a backup. In the restored cluster its repeat sent neither, and the operator settled both as performed. That cluster was then restored to before the repeat.
Only the first payout was listed. The caller's next retry was told that the first is unknown, and sent the second.

**Cause.** There were two. The replay skipped every effect that was stopped as it was issued, also one that an operator had since found paid, or had paid by hand.
And only an inline effect from a backup put its invocation's later effects in doubt, but not one that was stopped as a repeat.

**Fix.** The replay lists such an effect once it is settled as performed. Every inline effect that a restore has left unknown puts the later ones in doubt.

**Cost.** More can be listed: see [the opposite fault](restore-lists-a-booked-repeat.md).

**Tests.** `a_payout_that_was_stopped_as_it_was_issued_is_listed_once_it_is_settled_as_performed` and `an_effect_is_not_sent_after_an_inline_one_that_was_stopped_as_a_repeat`.
