# A deposed leader logged that sends were lost

**Found by** a model that paused keepers under load. One woke after 30 s and logged `sends are lost`, although no shard had been recovered and nothing was lost. An operator might have refunded by it.

**Cause.** The error was logged when an entry was applied, which is before it is proven. A deposed leader that is offered a batch whose forerunners its successor has taken finds a gap, and logs an entry that never commits.
`rows of a split are lost` was logged in the same way.

**Fix.** Both are notes of the entry, which its leader logs once it has the proof.

**Cost.** One keeper logs a real loss, and not all three. None does if the leader changes just before the proof. `twinrun sends` lists it in any case.

**Test.** `a_deposed_leader_has_lost_no_sends` in `testing/sim/tests/cases/views.rs`.
