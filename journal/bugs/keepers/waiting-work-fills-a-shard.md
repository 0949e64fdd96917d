# Work that waited took all of some room in a shard

Models that tested release 0.3 showed six forms of it, with no fault. A seventh was found by reading.

| What waited | What it took | Fix |
| --- | --- | --- |
| Inline payouts, for a paused bank | Every open call | A call that is suspended, or 0.5 s old, counts only against calls that would wait as it does (`queues/waiting.rs`). |
| Calls for 14 held entities | The same, a half each | The same. Queues keep 16,384 such calls, and newer ones get 503. |
| Large calls for one held entity | The 16 MiB for large bodies | The same, in bytes. |
| 8,192 calls for one held entity | The half below which timers fire | The same. |
| Slow handlers on large states | The 2 MiB for such runs | A run that waits, or is 2 s old, moves to a second room of 64 MiB. |
| Sends in slow preludes | The 1,024 places for background sends | Each handler has its own room for preludes. |
| 256 sends behind one in its prelude | A run's lookahead | A search passes any number, and rests 1 µs for each that it passed. |

Not counting old calls at all was rejected: a handler that overloads its workers would then be let in without limit. Dropping calls whose callers have left was rejected, as a leader cannot see that, and it does not help against callers that stay.

**What is left.** A burst for a held entity has the common room for up to 0.6 s. Sends whose handlers wait in their turn have [an entry of their own](../sends/slow-sends-hold-up-timers.md).

**Cost.** A shard can hold 16,384 calls for each handler that waits, and as many in queues, where it held that many in all. The waiting calls are walked ten times a second.

**Tests.** `testing/sim/tests/cases/rooms.rs`, and `a_send_passes_any_backlog_of_a_sender_that_waits_for_a_prelude` in `crates/keeper/src/leader/queues/queue.rs`.
