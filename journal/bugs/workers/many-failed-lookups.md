# Thousands of failed lookups overflowed the stack after a payout

**Found by** a model that tested [the second try](failed-leg-holds-entity.md) on real processes.

**How it showed.** One leg had 2,000 optional lookups that failed, and paid inline. Another leg's required lookup failed once. Three workers crashed, and the call failed for good after the bank had paid.

**Cause.** `Player::play` called itself for each further tape, and there were up to two tapes for each failure.

**What failed first.** A plain loop, whose tests seemed never to end. In them the required lookup failed first, which [that order of tapes](two-failed-lookups.md) could not cure. So every resumption for 300 s made all its plays.
Tests in which it failed last did not recurse, because it was still in flight when the effect was made.

**Fix.** The plays are a loop, and there are fewer.

- A failure that prompted a call with an event on the tape is needed, so it is never left open. Lookups that fail one after another cost no play at all.
- The others are left open all at once. A group that makes the handler miss an event is tried again in halves, and each group that passes stays open. That finds the failures to ask again in any order.

**Cost.** Needed failures in one join still cost up to two plays each. The plays stop at 16 million events in all, which covers some 2,000 of them. Past that the call can wait 300 s and fail.

**Tests.** In `testing/handlers/tests/context.rs`, `a_failed_lookup_is_asked_again_beside_thousands_that_failed_one_after_another` overflowed the stack without the fix.
`failed_lookups_are_asked_again_in_any_order_with_those_that_shaped_an_effect` failed.
`known_issue_a_failed_lookup_is_asked_again_beside_thousands_that_failed_together`, in `invocation/second_try.rs`, shows what is left.
