# A worker of another build sent a payout with a field missing

## How it showed

A model that tested the system put a build on trial that only added a `currency` to a `Json<T>` request. Payouts that committed in yen reached the bank in euros, and their entities were told `Performed`.
After a build that renamed an optional field was activated, 60 of 60 waiting payouts went to the default account. With a required field renamed, they became `unknown` without being sent.

## The cause

The sender decoded the stored request with its own build's type, with no check for loss, and took a failure to decode for one that every worker would have.

## The fix

The sender first asks `Wire::check_stored`, and hands the claim back as `Unsent::Unreadable` if that fails. The effect stays `pending`, and its `detail` names the field. This does not count as a failure of
the service, as an open circuit breaker would hold up the effects that can be sent. During a trial, each further claim prefers the build that did not have the last.

A set may read back in another order, as `Json::to_bytes` allows that. At first a service could also [ignore a field](effect-type-excuses-a-loss.md) that a typed request of its own build had.

## The cost

Each `Json<T>` request is decoded and encoded once more, which was not timed. An effect that was handed back waits up to 10 s for its next claim. `Unsent` has a new variant in protocol 6.
Another build's request with a key that its service ignores [now waits](own-request-is-never-sent.md).

## What is left

A new build may read a list as a set, in another order. A `Wire` type of the user's own is checked only if it implements `check_stored`.

## Tests

`a_request_that_this_build_cannot_read_whole_is_held_back` in `crates/sdk/src/service/registry.rs`, `an_effect_that_its_sender_cannot_read_stays_pending_and_is_offered_ever_less_often` in
`crates/shard/src/effects/tests/mod.rs`, and `an_effect_on_trial_that_one_build_hands_back_goes_to_the_other` in `crates/scheduler/src/tests/builds.rs`.
