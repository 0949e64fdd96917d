# One blip that failed two joined lookups held the entity

A model that tested [the first fix](failed-leg-holds-entity.md) found it. One leg's required lookup failed. Then another leg's optional one failed, and that leg paid inline. Neither was asked again, and the call failed for good after 300 s.

**Cause.** When the handler needed some failure to reach its effect, the earliest was put back. Here that was the one which made it give up.

**Fix.** Each failure is first put back by itself, and only then the earliest two, three and so on.

The tester also proposed putting back the latest failure before the missed event. That would break the opposite order. Searching further sets would cost a number of plays that grows at least with the square of the failures, and an outage can fail hundreds.

That left out a handler that needs two failures, of which one comes after the one that stops it. [Halving](many-failed-lookups.md) has since replaced this order, and covers it.

**Cost.** Up to two plays for each failed lookup at each resumption, where it was one.

**Tests.** `a_failed_lookup_is_asked_again_beside_one_whose_failure_shaped_an_effect` in `testing/handlers/tests/context.rs`.
