# A service paid after a refund, and nothing was listed

Models that reviewed [bug-unheard-answers](unheard-answers.md) left two cases open, and suspected a third.

| Case | Cause | Fix |
| --- | --- | --- |
| A gateway answered 504, the bank 202, or the connection broke. The operator found no payment and refunded. The bank then paid. | Only an attempt that ended *after* the settlement listed the effect as unheard. | An operator's refund is listed whenever an attempt has ended without proof, or the effect was withheld or restored. |
| The operator looked at an unheard effect, the bank's "paid" arrived, and `--close --performed false` erased that conflict. | A closing does not say which state its author saw. | Where the effect could be closed before the conflict came up, a closing that upholds the contradicted settlement is refused. |
| The bank pays after `--close`, and no worker listens. | | None is possible. |

The earlier fix rejected listing these refunds, on the ground that the operator had seen all the evidence. But Twinrun does not know when the operator looked, and the end of a connection
does not show that the service has let go of the request. The order of two events that the operator cannot see decided whether a refund was listed.

The simulator's checker excused a payout that was paid and refunded if the bank had hung up. That excuse is deleted.

While reading, the model that made this fix also found that the dashboard's Resolve form never sent `close`, so it could not close a conflict. It now does.

A model that tested on real processes found one more way. It paused the outcome handler, refunded a payout, and closed the conflict as performed, with a balance that needed no correction. The refund ran
after the resume. The row now keeps the settlement that its outcome handler is being told, and a closing the other way is refused until that call commits or is discarded. Calling the handler off was
rejected, as it may be running or may have made inline effects. A row that release 0.3 settled has no such mark.
Test: `a_settlement_cannot_be_reversed_while_its_outcome_handler_has_yet_to_run`.

Another model showed the first case after a restore, for an effect that was unclaimed at the cut, and after an upgrade from 0.1. The same rule covers both. It also found that a restore listed
again every unheard effect that had been closed. A restore now lists only those whose sender it is the first to lose. Test: `a_restore_does_not_list_an_effect_again_that_was_closed`.

## What was rejected

- Listing a refund only within an hour of the attempt's end. A service that answers 202 can take days.
- A revision in each closing. The command line would read it just before it sends the order, long after the operator looked.
- A flag to overrule the evidence. Twinrun already takes any "performed" from the service or a handler as final, and the note can say that a payment was recalled.

## Why the last case has no fix

Take two runs in which the request's connection has ended and the operator has closed the effect. In one the bank drops the request, and in the other it pays a day later. The cluster gets the same
inputs in both, so it lists the effect in both or in neither. Listing it in both means that no refund can ever be closed. Only the service can tell them apart, and a webhook that calls `cx.settle`
does list the conflict, since a settled row is kept. Asking the service again would not help: it says "not paid" in both runs until it pays, and no time is known after which it will not.
Test, expected to fail: `a_payment_that_comes_after_its_refund_was_closed_is_listed`.

## Cost

Nearly every refund by an operator now needs a second look and a `--close`, and fires `EffectConflict` until then.

Tests: `a_refund_is_listed_if_an_attempt_had_ended_without_proof` and `a_closing_cannot_erase_a_conflict_that_came_up_after_the_operator_looked` in `crates/shard/src/effects/tests/stages.rs`.
