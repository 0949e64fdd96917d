# Many suspended sends left a shard without a leader

A model that tested the system paused the bank, and made 400,000 sends in one shard that each call `effect_now`. After a pause of the leader for 0.5 s, 28 leaders took office in 40 s,
and 34 of about 400 other calls were served. With 700,000, a stable leader then served at most one call in 10 s.

**Cause.** A new leader read every hold in one step, and its first dispatch read each again. Its followers timed out meanwhile, and the next leader did the same.
It also opened a suspended send with no sender, so the send counted as a call that waits. Those are all walked every 100 ms, and they take the room of their handler's callers, who could get 429.

**Fix.** A replica reads the holds 4,096 at a time, with heartbeats in between, and its leader takes office after the last. Nothing is logged until then, so no hold can change or be missed.
Only the entities whose invocation can go on are woken. A suspended send counts as a send.

**Cost.** The shard serves nothing while its holds are read. Nothing bounds their number but memory.

**Tests.** In the keeper's `leader::tests`: `holds_are_read_in_portions_and_none_is_missed`, `holds_that_wait_for_their_effects_give_the_first_dispatch_nothing_to_do` and
`suspended_sends_take_no_room_from_the_callers_of_their_handler`. The simulator's `a_new_leader_takes_over_more_holds_than_it_reads_at_a_time` follows such a change of leader to its end.
