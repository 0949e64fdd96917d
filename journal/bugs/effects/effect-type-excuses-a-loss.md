# An effect's type excused its service's loss of a field

## How it showed

A model that tested the check of stored requests put a build on trial that added a currency inside a nested `Value`. About half of its payouts reached the bank without it.
With a renamed field whose alias was in the effect's type alone, 60 of 60 went with no payee.

## The cause

A service may ignore a field that an effect of its own build has. The check asked only whether the effect's type could read the text, and looked for a `Value` only at the top.

## The fix

Nothing excuses a loss in another build's request: the service's own type must keep all of it. A build's own requests [are not checked](own-request-is-never-sent.md).

The first fix, in 014c0c87, kept the excuse and narrowed it: with a strange key put into every object, the effect's type had to write exactly the stored text. It was removed because two builds
may both write a field that only one's service reads, and the other then sent the request without it.

## The cost

If a service ignores a field of its requests, those that are pending at a deployment or an upgrade wait until a build reads it, or are withheld.

## Tests

`a_service_may_ignore_a_part_of_a_request_only_if_its_own_build_made_that` and `a_request_that_this_build_cannot_read_whole_is_held_back` in `crates/sdk/src/service/registry.rs`.
They register no effect, as the sender no longer sees the effects' types. With an effect that wrote the ignored field, the first failed before the excuse was removed.
