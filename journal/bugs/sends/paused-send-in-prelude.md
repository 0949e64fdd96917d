# A paused send that had been in its prelude could be neither bounced nor discarded

A model that tested the system found it. A send's handler was paused during its prelude, and the prelude's worker was then lost. `bounce` and `discard` said that the send was running, until the handler was resumed.

**Cause.** The leader lets go of an open send before it logs an order that ends it, unless the send is away from its queue. One that only waits in line for a prelude counts as away too.

**Fix.** It also lets go of a send that is in that line, whether for a pause or for room.
Letting go of every send whose prelude is not running was rejected, as that takes in those whose failure or parking is being logged. A send that waits for its retry is still refused, until that retry comes back.

**Cost.** An order about such a send searches the lines.

**Test.** `a_paused_send_whose_prelude_was_lost_can_be_discarded` in `testing/sim/tests/cases/rooms.rs`.
