# State committed, and read back as another value

## How it showed

A model that tested release 0.3 stored `Some(Side::Debit { amount: 50 })` of an untagged enum, got 200, and read a credit. A debt of 50 also became 0 under a
`skip_serializing_if` that held for small amounts, and under `skip_serializing` inside `flatten` or a tagged enum. The manual listed these as losses that it could not catch.

## The cause

The check before a commit compared what `Serialize` shows of the value and of what reads back. In each of these cases it shows the same.

## The fix

State, the inputs of sends and timers, effects and `Json<T>` must be `PartialEq`, and the value that reads back must be equal. The fingerprint stays: it names the field, and it sees
what a `PartialEq` written by hand leaves out.

Rejected: looking for the enum's discriminant through more wrappers, as `8e97e64` does for newtype structs. `Option`, `Box` and serde's buffers stay closed to that,
and it does nothing for skipped values.

## The cost

Programs must derive `PartialEq`. A `#[serde(skip)]` field that does not hold its default at the commit now fails the invocation, unless it is left out of `==` as `docs/guide/handlers.md` shows.
Each write makes one more comparison, which was not timed. Where only `==` finds the loss, the message names the type and not the field.

## Tests

`a_loss_that_serde_does_not_show_is_refused` and `a_loss_that_equality_does_not_show_is_refused` in `testing/handlers/tests/lossless.rs`.
