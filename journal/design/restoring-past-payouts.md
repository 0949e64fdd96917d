# Restoring to before a payout

## The problem

A restore to an earlier time knew the repeat of a later payout by its entity, its service and the client's key that led to it. When another client's call led to the same payout, as when credits reach
a threshold in another order, it was sent again. `a_later_payout_is_not_sent_again_when_another_call_leads_to_it` shows that on real processes.

## Options

Only the last was built. The others fell to an example.

| Rule | What defeats it |
| --- | --- |
| Never send a key that the later log holds | Another call gives the payout another key. |
| Stop as many effects of that entity as it had later ones | A new payout uses up the count, and the repeat then goes out. |
| Compare requests | A request may hold its key, the time or a balance. |
| Stop all of that entity's effects until its books are corrected | A handler may hand each payout to an entity with a new name. And a balance that lacks a debit can be transferred, and paid out elsewhere. |
| Send nothing that was issued while the books lacked any effect of that service | It costs time: that service waits for the operator. |

The cause is that the books lack the payout, so the rule waits for the books. A later effect is a `conflict`, which already means that the books and the service disagree, and already has a list, an alert and a way to be closed.
The restore's pause carries the rule across shards, so they need no new protocol.

Effects that are issued meanwhile become `unknown`. Had they stayed `pending`, the resumption would have sent the very repeat.

## What a second tester found

- The test above fails with each of three rules disabled: the refusal to resume, the doubt of effects issued before the resumption, and the match by cause.
- 3,000 conflicts kept their service paused through three splits, a second restore and a settlement without `--close`. Nothing was paid twice.
- The refusal to resume is in `Admin::set_service`, which the command line and the HTTP API both use. The directory holds no effects, and does not check again.

## Three stops of a restore

| Stop | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| A damaged last cut | Restore the cut before, and replay the log that a listing finds for its effects | Skipping the cut | It may have released payouts. Its log is stored before it is, and only its heads are lost. |
| A damaged base | The base before it in the same chain | | The replay must reach the same proven heads. A later chain's first base has no stand-in, as a newer one lacks the effects between. |
| `--copy` of a suspended invocation | End it, and run its repair handlers | Letting it go on, or giving it its old salt | Under a new salt, `next_effect_id` would name an effect that does not exist. A salt for each step would cost every dispatch. |

A damaged cut in the middle is still refused.
