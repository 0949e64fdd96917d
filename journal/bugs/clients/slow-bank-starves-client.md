# Calls that waited for a slow bank used up a client's connections

**Found by** a model that tested the clients on real processes.

**How it showed.** With 900 inline payouts open at a bank that took 15 s, 118 (Python) and 125 (TypeScript) of 600 deposits with a timeout of 2 s raised `Unavailable`. On a second client, none did.

**Cause.** A client had 512 connections to a URL. A call that only waits holds one for 3 s, and then queued again as the equal of a new call.

**Fix.** Each handler, and each other method, has its own queue for connections and in the lobby. They are served in order of arrival, but one that holds under 16 places goes first. Once all 512 are taken, there are 64 more for those.
A client that calls one handler behaves as before.

| Deposits of 600 that timed out, Python and TypeScript | Before | After |
| --- | --- | --- |
| Beside 900 payouts | 157 and 106 | 0 and 0 |
| Beside 2,500 payouts | 594 and 600 | 0 and 0 |

| Option | Why not |
| --- | --- |
| Keep some connections for first attempts | Each payout holds its first for 3 s too, so 170 a second fill them. Repeats would also wait behind new calls during a failover. |
| Give each busy handler an equal share | This was the first fix. A model that tested it made 3,000 payouts at a bank that took 2.5 s, beside busy deposits and reads. They got a third of the connections, and 610 to 1,062 timed out where none had. |
| Ask for a short wait when connections are scarce | A slow cluster looks like a slow bank, and would get more requests just when it is overloaded. |

**Cost.** Up to 64 more connections to each keeper. Under a backlog, a handler that holds few connections passes older calls. A batch of slow calls beside busy quick ones takes longer: 4,000 payouts
at a bank of 2.5 s took TypeScript 25 s, and 14 s before. The likely reason is that the keeper now goes on answering, so the batch does not spill over to the other keepers.

**Limits.** Behind a backlog of slow calls, another handler has about 16 connections. The client knows only the handler's name, so a handler's slow calls still hold up its own quick ones. The cure for that is many calls on one connection, as the Rust client has.

The lobby also keeps one pace for all handlers. A model that tested the first fix made 8,000 deposits at once beside 4,000 slow payouts, and about half were turned away at once. Before the fix none committed.
A pace for each handler is the likely cure, and was not tried. `test_a_burst_of_quick_calls_is_not_judged_by_the_pace_of_slow_ones` is expected to fail.

**Tests.** `test_calls_that_wait_for_a_slow_handler_leave_a_connection_for_another`, and the test of that name in TypeScript. `test_a_later_handler_gets_only_a_few_connections_ahead_of_its_turn`,
`test_a_later_handler_gets_only_a_few_places_ahead_of_its_turn` and its like in TypeScript fail with equal shares. `test_a_handlers_slow_calls_leave_a_connection_for_its_quick_one` is expected to fail.

**Closed** by [batches](../../design/batches.md), which replace the queues and the lobby. `test_a_handlers_slow_calls_hold_up_none_of_its_quick_ones` and its like in TypeScript replace those tests.
