# A split that ended during `recover` hid lost calls

**Found by** an independent tester (a model), on real processes.

**How it showed.** A shard lost 20 transfers whose credits remained, and finished a split while `recover` ran. The child's 10 were not listed, and their repeats credited the payee again.

**Cause.** The search chose each lost call's shard when it began. That shard ignores an entity that it has handed over since.

**Fix.** The search asks for the slots before and after it lists, and lists again each call whose entity had no owner or has changed it.
Sending the list to every shard once was not built, as no shard owns an entity during a handover.

**Test.** `a_lost_invocation_is_listed_whenever_a_split_moves_its_entity`.

**Cost.** Two more questions to each shard. If a handover takes over a minute, `recover` fails and must be run again.

**What is left.** Half-done atomic calls are sent to every shard once, so by reading, a handover at that moment can still hide one.
