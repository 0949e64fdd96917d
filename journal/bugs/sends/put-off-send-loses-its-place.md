# A send that is only put off lets later ones pass (open)

**Found by** an independent tester (a model), by reading.

**How it shows.** One entity sends twice to another. The first send's lookup fails once, and the second commits before it.

**Cause.** A send that asks to be retried is parked, and a parked send gives up its place.

**Why it is open.** A keeper cannot tell a failed lookup from a handler that waits for a later send, as with `Error::retry("not funded yet")`. The manual lets a program rely on that later send passing.
If the first kept its place, both would wait for ever, and so would all later timers and outcomes between the two. To keep it for a few seconds would only narrow the gap, and slow those programs. Neither was built.

**Test.** `known_issue_a_send_that_is_only_put_off_keeps_its_place` in `testing/sim/tests/cases/rooms.rs` is expected to fail.
