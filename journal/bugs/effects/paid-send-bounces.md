# A send that had paid by an inline effect was bounced, and so refunded

**Found by** a model that tested the SDK on real processes.

**How it showed.** A wallet debited 60 and sent `disburse` with a bounce handler that refunds. `disburse` paid by `effect_now`. While the bank took 12 s, the workers were replaced by a build with one more `cx.now()`,
so the resumed send ended as `diverged`. The bank had paid 60, the wallet was back at 100, and no effect or send was on any list. A late bit flip did the same.

**Cause.** A send with an inline effect is never run again, and every send that would never run again went to its bounce handler if it had one. Neither the ending nor the effect was looked at, and `Bounced` says nothing of effects.

**Fix.** Such a send bounces only if its handler declined, as that has seen the effect's outcome. If it failed or diverged, it is parked for good with the effects' keys in its reason, and an operator bounces or discards it.
The test kit does the same. Entries of earlier releases replay as they were applied.

A model that tested this found two more ways to a refund. A `?` on the handler's own error is a decline, so the copies now turn a decline of such a send into a failure, unless every inline effect was refused.
And an operator's `bounce` of a send with a slow bank was repeated by the client until the send had paid and was parked. It is now refused for good while the send is suspended.
Another model showed that a quick effect still fell between two of the client's tries. So a bounce of a send that was parked in this way must have a mark from its reason in the note, which an earlier order cannot.
The effect's key served as that mark at first, but a third model took it from an earlier try that was withdrawn.

Rejected: bouncing once the repair has found every effect refused. The send would have to wait on a second handler in a new stage, and the operator's `bounce` already gives that result.

**Cost.** A send that fails after an effect which the service refused now waits for an operator too, and its sender's caller gets 202 meanwhile. So does one that declines on purpose after a harmless effect.

**Tests.** `a_send_that_may_have_paid_bounces_only_if_its_handler_or_an_operator_says_so` in `crates/shard/src/tests/sends.rs`, `testing/handlers/tests/bounces.rs`,
and `a_bounce_is_refused_for_good_while_its_send_waits_for_an_inline_effect` in `crates/keeper/src/leader/tests.rs`.
