# A split that ended during `recover` hid lost calls

**Found by** an independent tester (a model), on real processes.

**How it showed.** A shard lost 20 transfers whose credits remained, and finished a split while `recover` ran. The child's 10 were not listed, and their repeats credited the payee again.

**Cause.** The search chose each lost call's shard when it began. That shard ignores an entity that it has handed over since.

**Fix.** The search waits until each slot has one owner, and begins again if any shard's slots have changed by the time that it has read or listed.
At first it only listed the lost calls again, so by reading, a handover could still hide a half-done call. Sending the list to every shard once does not do, as no shard owns an entity during a handover.

By reading, the search also took one leader's word for a shard's status, history and lines. Those questions are now logged, so the replicas compute the answers. Only whether calls are under way is still the leader's word.

**Test.** `lost_and_half_done_calls_are_listed_whenever_a_split_moves_their_entities`. No test corrupts a leader during a search.

**Cost.** Each replica reads the history of the lost time, and does so again after a split. If a handover takes over a minute, `recover` fails and must be run again.
