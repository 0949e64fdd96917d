# Queued lookups ignored their service's pause and limits

**Found by** an independent tester (a model), on real processes.

**How it showed.** One account had 700 unknown payouts at a bank that stalled. The bank was paused and limited to 5 a second, and then got 584 lookups in one second.

**Cause.** The policy applied when a lookup was posted. An entity's lookups kept their order, so they gathered behind a slow one, and then ran as fast as they could.

**Fix.** The pause and the pace also hold where a lookup's prelude starts. Each lookup counts as its own sender, so one that waits holds up no other.

**Cost.** Lookups that have gathered drain at the service's pace.

**Alternatives.** None was tried.

**Test.** `a_pause_stops_the_lookups_that_are_queued` and `lookups_that_have_gathered_behind_a_paused_handler_keep_to_their_services_pause_and_pace` in `testing/sim/src/staged/lookups.rs`.
