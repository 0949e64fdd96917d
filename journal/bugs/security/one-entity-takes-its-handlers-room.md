# One slow entity took all its handler's room for payloads, and a busy one got none

**Found by** an independent tester (a model), in [the limit on payloads](large-queries-move-leaders.md). No release had it.

**How it showed.** 300 queries, six large calls or, under a new leader, 300 small payments queued behind one entity's slow call. Their handler then took 2 s on every other entity of the shard.
And under a steady load of large results, 6 of 8 queries got 503 after 10 s, as their entity made one inline payout after another.

**Cause.** The pool left the entity out of a call's owners, so one entity could hold the whole 1 MiB, in runs that had not begun. A new leader charged small payments 4 KiB each.
An entity that could not start a run when its turn came lost that turn, and the others had the room again by the time it could.

**Fix.** What an entity holds of a handler's room counts once more against its next call, as it does for sends. A turn is given to the call, which keeps it until it ends. To end the turn when the call joins a run was tried first, but a run stops at an inline payout, and the query behind it still waited 10 s.
A call that is no query is charged for a result only once its handler has returned a large one. So a handler whose bodies and results are small never enters the pool, under any leader.

**Cost.** One entity has about 170 queries of a handler in runs, where it had 256. The pool can be overdrawn by one call for each busy entity in its line.
A new leader no longer bounds the first large results of a handler that is no query.

**What is left.** Each further slow entity takes two thirds of what room is left. So three or more with large calls behind them, or about six with hundreds of queries, still hold up that handler's queries or large calls for up to 2 s.

**Tests.** `calls_that_wait_for_one_entity_leave_their_handler_room_for_another`, `an_entity_that_is_busy_when_its_turn_for_room_comes_keeps_that_turn` and `calls_start_only_as_far_as_there_is_room_for_their_bodies_and_results`, in `crates/keeper/src/leader/tests.rs`.
`known_issue_calls_that_wait_for_several_entities_leave_their_handler_room_for_another` shows what is left.
