# A token with the `invoke` scope made leaders hand over

A model that tested release 0.3 found it. Complaints about replies, with no evidence, moved every leader off one keeper after another: 46 changes of term in 25 s.

**Cause.** A leader believed any caller who could invoke.

**Fix.** Only a keeper or an `admin` token is believed. Anyone else's complaint makes the lane check the proofs of its own replies for 10 s, and it hands over if one fails.

Ignoring those complaints was rejected: a leader that damages every reply would then stop its shard for Rust clients with an `invoke` token. Sending the failed reply back was rejected too, as the leader would have to remember all that it had sent.

**Cost.** A complaint has a lane hash its replies once more for 10 s. Damage that happens after the lane is found only by a keeper's or an administrator's client.

**Tests.** `an_invoke_token_cannot_depose_a_leader` in the server, and `an_ordinary_clients_complaints_move_the_lead_only_if_they_are_true` in the simulator.
