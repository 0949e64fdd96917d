# A paused send made reads of several entities fail

**Found by** an independent tester (a model), on real processes.

**How it showed.** A stranger sent to a paused handler of the fee account. Payments went on, but 10 of 10 reads of that account and its payers got 503, for a posting that was said to be paused.

**Cause.** Every posting counted as paused if its receiver had any paused send.

**Fix.** A posting is paused only if its own handler is, or if it waits behind a paused send from its sender.

**Cost.** None.

**Alternatives.** None was tried.

**Test.** `a_paused_send_from_a_stranger_stops_no_read_of_several_entities` in `testing/sim/src/staged/calls.rs`.
