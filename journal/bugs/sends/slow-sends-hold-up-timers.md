# Sends that waited in their turns held up timers and refunds

A model found it by reading, and the simulator showed it. Sends whose handlers waited in their turns, on 1,024 entities of a shard, took every place for background sends.

**Fix.** A run that has been out for 0.5 s gives its places back, and counts as one against the handler of its first send (`keeper/src/leader/queues/slow_sends.rs`). While a handler has as many such runs as the room has places, its further sends wait, and other senders' pass them.
The limit is the brake's, so sends that multiply gain little by being slow.

Counting each send of such a run against its own handler was rejected. Two entities with long runs of refunds behind a slow call would then have stopped all refunds.

**Cost.** A slow handler can have about twice as many sends at the workers. Timers can still wait 0.6 s each time that a burst of its sends starts.

**Tests.** `sends_that_wait_in_their_turns_hold_up_no_timer`, which was an expected failure, and the one after it in `testing/sim/tests/cases/rooms.rs`.
