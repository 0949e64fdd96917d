# A sound handler failed for good as hung

A model that tested the system found it, with no fault: three lookups or inline payouts, with 2 s of computing after each.

**Cause.** A replay has every event at hand, so all the stretches ran between two signs of life, and the watchdog saw 5 s of stillness.

**Fix.** Each event that a handler is given is a sign of life. It costs two stores for each event.

**Test.** `each_event_of_a_replayed_tape_is_a_sign_of_life` in `testing/handlers/tests/engine.rs`.
