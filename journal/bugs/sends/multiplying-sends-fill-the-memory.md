# Sends that multiplied could fill the memory of all three replicas

**Found by** an independent tester (a model), by reading and on real processes.

**How it showed.** A handler made two sends for each that it got. The brake slowed it to one at a time, which was still 15,801 a second on 9 shards of one host, and it never stopped.
A handler that sent to itself both at once and after a second was not even slowed.

**Cause.** The brake knew only the shard's totals. It could not stop the one handler at fault, and one at a time is slow only where a round trip is.

**Fix.** Replicas tell their leader which handler made each background send, and for which. The leader counts how many more come back to a handler than it has run (`keeper/src/leader/budget/multipliers.rs`).
A handler with such a surplus keeps to about 640 sends a second once the brake is fully on, and is stopped once 262,144 wait in the shard. `status` names it, and the alert `SendsMultiply` fires.
To pause and resume it lets twice as many wait. Sends that a handler makes for itself are now added up, whenever they are due.

At first only the surplus was weighed by the size of its sends. On real processes, sends of 64 KB moved the leaders, and each new one let a whole cap more through. So the whole backlog was weighed at the handler's size.
An independent tester (a model) then had a sound handler stopped: 600 timers of 64 KB, beside 12,000 tiny sends that waited for a paused bank.
Each queued send now counts by its own size, for which the leader keeps a map entry for each of over 512 bytes. Those behind a stream's window count by the mean in that window, and overdue timers as small until they fire.
`small_sends_that_wait_do_not_weigh_as_much_as_another_handlers_large_ones` and `a_new_leader_stops_large_sends_that_had_multiplied_up_to_the_cap` show both sides.

**Rejected.**

| Option | Why |
| --- | --- |
| Stop every handler that makes more sends than it ends | A sound billing run of over 262,144 timers would never end. |
| Stop every handler on a cycle that does so | A payment that seldom sets its timer again would stop all periodic timers. So each detour counts by the share of its sends that come back. |
| Have the leader pause the handler in the directory | One keeper could then refuse all of a handler's callers. |
| Go on at a trickle | It only puts the crash off. |

**Cost.** A tree of sends to one handler that does end is slowed further, and waits for an operator at the cap. Each replica hashes two more names for each send that a background send makes.
A new leader lets 32,768 more through, and those that are under way by then: in the simulator 430 sends of 64 KB ran, where 258 make that weight. It also forgets that an operator has raised the cap. A shard's status has a new field.

**What is left.** A cycle is seen only by a shard that runs all of its handlers. Two handlers that each live on a few entities of different shards are slowed at most. Sharing the counts would take a message from every shard to every other.
Timers count only once they are overdue, so those that are set far ahead still gather.
A cycle by way of atomic calls, postings or [outcomes](sends-double-by-calls-and-outcomes.md) is stopped.

**Tests.** `sends_that_double_stop_growing` and the five around it in `testing/sim/tests/cases/rooms.rs`, and those of `multipliers.rs`.
The first was an expected failure that wanted a stop one second after the slowing. It now waits for the cap, and tries five handlers on one shard and on three.
`known_issue_sends_that_double_between_two_entities_of_different_shards_stop_growing` and the test after it are expected to fail.

**In 0.7** [one quota](../../design/send-quota.md) has replaced all this, and its tests are in `testing/sim/tests/cases/quota.rs`.
