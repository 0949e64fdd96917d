# A lookup that failed in one joined leg was never asked again

A model that tested the system found it, with one dropped connection. One leg's lookup failed, and another leg paid inline. The entity was held for 300 s, and the call then failed for good.

**Cause.** The failure was on the stored tape, so every resumption replayed it and gave up in the same way.

**Fix.** A resumed handler that asks to be retried is played once more, with the failed lookups of its stored tape left open (`handler/src/invocation/second_try.rs`). In place of each failure stands an event that only moves the clock.
If the handler then misses any other event, it needed a failure to make the calls that it made, so [some are put back](bug-two-failed-lookups.md). Every copy does the same, and attests the tape that it was given. So no effect can differ from the one that was performed.

Failing the call at once, as the tester proposed, was rejected. It would free the entity, but one failed lookup would still be final.

**What is left.** A handler whose effects depend on a failure, and which then gives up because of that same failure, still waits 300 s. So does one that needs two failures, of which one comes after the one that stops it, and one that turns a good answer into `Error::retry` itself.

**Cost.** Such a handler is played up to twice more for each failed lookup, at each resumption.

**Test.** `a_lookup_that_failed_before_another_legs_inline_effect_is_asked_again` in `crates/handler/tests/context.rs`.

**Open: the further tries recurse.** A model gave one call 2,000 failed lookups beside an inline payout. `Player::play` calls itself for each tape, so three workers overflowed their stacks, and the call failed after the bank had paid.
A loop should cure that. We wrote one, but our two tests of a few hundred failures either did not recurse, or did not end in 20 s with the loop or without it, so it was not kept. Why they did not end is not known.
