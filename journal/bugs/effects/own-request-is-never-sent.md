# A program of one build never sent its own request

## How it showed

A model that tested the check of stored requests wrote four payouts whose request was a `Json<Value>` or a map, and whose service read a struct. The service respelt a time, never wrote a PIN back,
read a list as a set, or ignored a key. None was sent, though there was one build and no fault. Release 0.3 has no such check.

## The cause

The sender could not tell its own build's request from another's, so it checked both for loss.

## The fix

An effect's row records the build of the crew that issued it, and its claim names that build. A sender of the same build does not check the request. Rows and log entries of earlier releases give no build.

## The cost

The row and the claim each have a new variant in data directory 5, backup 4 and protocol 6. Without a build they keep the bytes that releases 0.2 and 0.3 gave them.
A plain new field was tried first, and `tests::released_logs` refused it.

Protocol 6 was not yet released, and its entries now apply differently under the same number. A model showed that replicas disagree when they replay a log with effects that an earlier commit of this
protocol wrote, such as 5b84dc72. Nothing is lost, as that commit still serves the disks. A rolling restart, a restore, or 75 s of rest before the stop all worked. The releases' data is not affected.
The same holds for such a commit's log if it has [bounced a send that paid](paid-send-bounces.md).

## What is left

Such a request still waits if it is pending when its build is replaced, or when release 0.3 is upgraded. The new build cannot tell a key that both builds ignore from one that only the old service reads.
Rejected: making the request again from the effect's value, and sending it if the bytes are equal. An effect that passes a `Value` through gives equal bytes in every build, so a currency would be dropped again.

## Tests

`a_service_may_ignore_a_part_of_a_request_only_if_its_own_build_made_that` and the `known_issue_` test in `crates/sdk/src/service/registry.rs`, and
`a_claim_names_the_build_that_issued_its_effect_unless_an_earlier_release_logged_that` in `crates/shard/src/effects/tests/mod.rs`.

The wait was closed in 0.5: [a service and its effects share their types](../../design/containment.md#services).
