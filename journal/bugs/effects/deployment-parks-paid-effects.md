# A trial or an activation held up paid effects

## How it showed

A model that tested the check of stored answers tried a build that dropped an unused field of an answer. Over half of the trial's payouts were paid and parked.
Activating a build that added a field left 3 or 4 of 32 callers' inline payouts paid, with their entities held.

## The cause

One build issued an effect and another sent it. The first then had to read an answer with a field that it did not know.

## The fix

An effect's first claim prefers the build that issued it, among those that may send it. The build that was just replaced may also send an inline effect that it issued in the last 5 s, as the invocation resumes on it.
An older effect may be waiting for the new build's service, so it does not go there, and a build that was rolled back sends nothing.

## The cost

A trial's workers now send the first try of all its effects. If the preferred build's workers freeze, claims wait until those count as silent.

## What is left

Later tries still take turns between the builds, so that a trial whose service is broken does not stop its effects. Such a try, a first try while the service [is failing](broken-trial-stops-payouts.md), an inline effect that has waited for 5 s, and an answer that is stored before a switch
and read after it, can all be held up as before. An outcome that is parked in this way cannot be settled, and runs when a build that reads its answer is active.

## Tests

`an_effect_on_trial_goes_first_to_the_build_that_issued_it` and the two tests after it in `crates/scheduler/src/tests/builds.rs`.
`known_issue_an_open_effect_ends_after_a_build_drops_an_unused_field_of_its_answer` in `testing/handlers/tests/wire.rs` is expected to fail.
