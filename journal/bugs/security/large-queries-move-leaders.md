# A flood of large results or bodies held up payments, and moved leaders

**Found by** an independent tester (a model), with a limited `read` token.

**How it showed.** One batch of 2,000 queries with results of 200 KB caused up to 16 elections, and other payments waited for up to 10 s. Calls with large bodies did the same.

**Cause.** A call was admitted by the size of its request, and its result was charged only once it was back. So the leader gave all 400 MB of that work to the workers at once, and payments queued behind it there and on the links.
Bodies were limited, but to 16 MiB for each shard and copy. The delay showed with keepers, workers and client on separate cores too.

**Fix.** The budget has a pool for payloads, like that for large states. A call joins a run only while its handler's calls in runs have under 1 MiB of bodies and foreseen results (`keeper/src/leader/budget/payloads.rs`).
A result is foreseen from the handler's latest ones. A query counts as 256 KiB until one has answered, and never as less than 4 KiB.
An entity's other calls pass those that wait. These count against their own handler, and not against the calls to held entities, and the excess gets 429.

**Rejected.** To charge every query 256 KiB at admission would let 64 queries of one held entity shut out all the others.
To charge a new leader's first payments so would start them four at a time after each failover. To charge them 4 KiB each was built, and [held them up too](one-entity-takes-its-handlers-room.md).

**Cost.** A shard runs at most 256 queries of one handler at a time, or five calls with 200 KB, until their crews say that they wait or 2 s have passed. A new leader starts 4 queries of a handler until one has ended.
Each call costs three more lookups in a small map.

**What is left.** The first large results of a handler that is no query are not foreseen, nor is a burst of them that follows small ones. Only the limit on open calls bounds them. Nor are events and sends foreseen.
Leaders still handed over in half of [the runs](../../design/floods.md#large-results-and-bodies), on a host with three to eight times as much work as cores. Their logs point to waits for a core, but no quiet host was to be had.

**Tests.** `a_flood_of_large_queries_holds_up_no_call_even_to_their_own_entities` in `testing/sim/tests/cases/rooms.rs`.
`calls_start_only_as_far_as_there_is_room_for_their_bodies_and_results` and the expected failure after it, in `crates/keeper/src/leader/tests.rs`.
