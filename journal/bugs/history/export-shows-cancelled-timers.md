# Exports showed cancelled timers

Two independent testers (models) found this in two forms. While atomic calls cancelled their callees' timers, 36 of 40 exports had a state from after the cancellation beside the timer.
And a timer that was cancelled after it had fallen due, while its handler was paused, was listed with its amount as a send in flight.

An export counts a part that is on its way as stored, but it skipped the part's cancellations. A fired timer's send stays in its queue when it is cancelled, and the shard finds out in its turn, from a row that exports never read.

A cut now has the shard's rule: a timer counts only while it has that row, and no decided part has cancelled it. That covers a timer that one part sets and the next cancels, and the counts in an export's first line.
A part's commit is taken apart with every field named, so the compiler asks about a new one. The lines of a callee's part now also name its caller's token, which they lacked.

An export of types comes in pages, and its reader keeps nothing between them. So its keeper matches the rows, in the background pass that checks them. While a split reroutes sends, a timer's send and its row may be in
different shards. Both then go into the first page's rows, and the reader matches them.

| Other option | Why not |
| --- | --- |
| Always give the reader every such row | A first page would move tens of megabytes for each million timers that are set. |
| Give it only the rows of timers that are due | That rests on a clock, and a slow one would hide a live timer. |
| Delete the send with the cancellation | It may be in a proven batch, and release 0.5's backups have such sends. |

While an export of types is open, its keeper holds 40 bytes, plus a hash table's slack, for each timer of the shard that can be cancelled. Whoever checks a backup holds about as much. An export's cursor has a new field. No stored format changes.

Tests: `a_timer_that_is_cancelled_after_it_has_fired_is_in_no_export` and `an_export_has_just_the_timers_of_its_states_while_atomic_calls_cancel_them` in `crates/twinrun/tests/backup/timers.rs`,
and `a_fired_timer_is_in_flight_unless_a_stored_commit_or_a_part_has_cancelled_it` in `crates/cut/src/tests.rs`.

## That fix dropped timers during a split

While a split rerouted sends, the export's body left out every row whose send was a timer's, as those had moved to the opening. But only the queued sends had moved, so timers that had yet to fire were in neither part.
An independent tester (a model) found it by exporting all through 40 splits. The body now leaves out exactly the rows that the opening's own test picks.

Test: `an_export_has_each_timer_once_while_a_split_reroutes_sends` in `crates/shard/src/tests/timers.rs`.
