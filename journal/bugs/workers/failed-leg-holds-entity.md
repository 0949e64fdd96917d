# A lookup that failed in one joined leg was never asked again

A model that tested the system found it, with one dropped connection. One leg's lookup failed, and another leg paid inline. The entity was held for 300 s, and the call then failed for good.

**Cause.** The failure was on the stored tape, so every resumption replayed it and gave up in the same way.

**Fix.** A resumed handler that asks to be retried is played once more, with the failed lookups of its stored tape left open (`handler/src/invocation/second_try.rs`). In place of each failure stands an event that only moves the clock.
If the handler then misses any other event, it needed a failure to make the calls that it made, so [some are put back](two-failed-lookups.md). Every copy does the same, and attests the tape that it was given. So no effect can differ from the one that was performed.

Failing the call at once, as the tester proposed, was rejected. It would free the entity, but one failed lookup would still be final.

**What is left.** A handler whose effects depend on a failure, and which then gives up because of that same failure, still waits 300 s. So does one that turns a good answer from before the effect into `Error::retry`, or gives up for a `cx.timeout` that ran out before it. Each has an expected failure in `testing/handlers/tests/context.rs`.
The first cannot be fixed: without the failure the handler would make another effect than the one that was performed. Good answers could be left open as failures are, but that was not done. It would break
the promise that an earlier call gives what it gave before, at every retry and not only where an answer was the cause. A timeout's event has no form that leaves it open.

**Cost.** Such a handler is played up to twice more for each failed lookup, at each resumption.

**Test.** `a_lookup_that_failed_before_another_legs_inline_effect_is_asked_again` in `testing/handlers/tests/context.rs`.

The further plays [once overflowed the stack](many-failed-lookups.md).
