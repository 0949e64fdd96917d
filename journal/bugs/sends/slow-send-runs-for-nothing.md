# A slow send ran again for each earlier send that needed a prelude

**Found by** the simulator, in seed 54008824 of `5b84dc72`. A send of 5 ms was still listed as unfinished after 300 s.

**Cause.** When a send turns out to need a prelude, the leader discards the later steps of its run, as they may have passed it. The copies ran those steps all the same, and reported only at the end.
One that waited 58 s in its turn therefore held the entity for that long, once for each such send ahead of it, and twice as often while the run was probed.

**Fix.** A copy ends its run after a send that needs a prelude. After a client's call it goes on, as those steps count. It costs nothing.

**Tests.** `a_slow_send_behind_one_that_needs_a_prelude_holds_its_entity_only_once` in `testing/sim/tests/cases/rooms.rs`, and `every_copy_stops_after_a_send_that_needs_a_prelude` in `testing/handlers/tests/engine.rs`.
