# A key that had committed was answered "not run"

A model that tested the system cut a shard's leader off from the other keepers, committed a capture through the new leader, and repeated its key at the old one.
The answer was 400, on which a caller pays again under a new key. One `forget_id` or `stale_state` fault on the leader did the same.

The leader answered a crew's refusal by itself. Nothing checked that it still led, that the ID was unused, or that the crew had run on the present state.

The refusal of a call is now logged as a turn, with the checks of any other, and writes nothing. The leader answers once the entry is proven. A caller that
joined after the refusal was logged is told to come again, since another leader may have run the key meanwhile.

Turning `bad_request` into a decline after `state()` was rejected: it uses up the key, and leaves the refusals that come before the state. Confirming with a `Recall`
was rejected because it does not check the state.

It costs each such 400 one round of replication, and its message's bytes in the log. The reply still carries no proof to the client.

Tests: `a_refusal_stands_only_for_an_unused_id_and_the_present_state` in `crates/shard/src/rejections.rs`, and the scripts with `b` in
`crates/keeper/src/leader/endings/tests.rs`.
