# Cancelling a key, and telling callers about bounces

## The problem

`recall` said that a key was unused, and the payment then committed: its request had been waiting in a paused keeper's socket. No
read can exclude that. Only a write can, one that takes the key's place in the entity's order.

## What a cancellation is

An ID row whose ending is `Cancelled`. Replicas already refuse a turn whose ID has a row, splits already move those rows, and backups
already hold them, so none of that needed code. The caller seals the entity and the key, and each replica checks the seal, because a
flipped bit turns `order-17` into `order-16`.

None of the options below was built and measured. They were decided by reasoning.

### A call that the leader has open

| Option | Verdict |
| --- | --- |
| Log the cancellation and let the replicas void the turn | No. A void item makes the leader blame itself and resign, and voids the turns chained behind it. |
| Wait for the run to come back | No. Callers give up when workers are stuck, which is when a run does not come back. |
| Take the call out of its queue, prelude or run | Chosen. Withdrawing a guessed send already voided a run from one step on, and both now share that code. |

The leader does not work out whether the call's end is already logged. It closes the call, and logs a recall for each of its callers behind
the cancellation. Until that is proven, the ID is in `Proposal::ending`. My first version cleared that set when the entry was taken, but
applying can lag behind taking, and a repeat in between would have run.

### A call that has issued an inline effect

It is too late for that one. But an inline effect that cannot be sent makes its invocation be forgotten, and a second `cancel` would then
say `true` after the first said `false`. So the first leaves a row, and such an invocation fails for good instead. The row is separate
from the hold because a stored type's fields cannot change.

## Bounces in the Rust client

New variants of `Ended` would have been the obvious shape. But the manual's own example ends with `rejected => "not committed"`, so programs
that follow it would have called a committed payment uncommitted, and paid again. As errors, they reach a `?` with a message that says the
opposite. `Ended::Cancelled` is right in that arm.
