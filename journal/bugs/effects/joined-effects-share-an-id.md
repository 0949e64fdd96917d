# Joined inline effects were all promised the first one's ID

## How it showed

Two models that tested release 0.3 each found it, with no fault. A handler built two payouts as `cx.effect_now(Pay { reference: cx.next_effect_id(), .. })` and awaited them with
`join_all`. Both requests carried the first one's ID, so the bank's webhook about one refunded the other.

## The cause

`next_effect_id` read the counter at once. `effect_now` took its ordinal only when its future was first polled.

## The fix

`effect_now` takes its ordinal when it is called. Effects may then be issued out of order, so from protocol 6 a shard refuses an ordinal that the invocation has used, and no longer
every lower one.

An invocation that 0.3 suspended may have numbered its effects differently, and its tape does not say which release wrote it. A copy that leaves a stored tape therefore plays it
once more by the earlier rules (`invocation/rules.rs`), and the invocation keeps its keys. It also keeps the old numbering for its remaining effects, as a tape cannot mix the two.

Rejected:

- Failing a handler that asks for an ID while an effect is unpolled. That is the natural way to write joined payouts.
- A mark in the stored tape. It changes the encoding of rows, log entries and saved divergences, for invocations that last seconds.

## The cost

A handler that has really left its stored tape is played twice before it is reported.

## Tests

In `testing/handlers/tests`: `an_inline_effect_has_the_id_that_was_promised_when_it_was_made`, and `a_tape_of_release_0_3_resumes_with_the_effects_that_it_had`, whose seals were recorded
before the change. In the shard: `inline_effects_are_issued_in_any_order_and_each_only_once`.
