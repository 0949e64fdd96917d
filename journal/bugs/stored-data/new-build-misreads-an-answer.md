# A new build misread a stored answer, and refunded a paid payout

## How it showed

A model that tested the system activated a build that had renamed an optional field of a `Json<T>` answer, while the bank worked on 20 payouts. All were paid, all were refunded, and none was listed.

## The cause

The copies decoded the stored answer with no check for loss. They read `None` for the renamed field, and judged the effect refused. An answer that did not decode was thrown away as inconclusive.

## The fix

A stored answer is checked before anything judges it. An outcome or a repair that fails the check is parked. An invocation is put off if the answer is an inline effect's, or a lookup's on a tape that it was given.

The check uses the `Answer` type of the build's own service. Rejected: using the handler's type, which may rightly read only a part of an answer, as when the service passes on the bytes of an outside one.

## The cost

Each copy decodes and encodes a `Json<T>` answer once more, which was not timed. An invocation that resumes on the old build cannot read an answer to which a new build's service has added a field.
It holds its entity for 300 s, and is then repaired. [The choice of sender](../effects/deployment-parks-paid-effects.md) makes that rare.

## What is left

A worker that does not register the service checks nothing, and neither does one whose service answers with `Bytes` or a `Value`. A list may be read as a set, in another order.
Two `known_issue_` tests in the file below show the first and the last.

## Tests

`testing/handlers/tests/wire.rs`.

Closed in 0.5 by [the rule of containment](../../design/containment.md).
