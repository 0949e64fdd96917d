# An idle Rust client never found keepers that had moved

**Found by** a model that restarted a shard's three keepers one at a time, each at a new address. A client that had been idle got `Unavailable` for good, although its seeds were up.

**Cause.** Keepers push a view only when a shard moves or splits, and a call asked for one only from its own shard's keepers.

**Fix.** A call that has no link to go on asks every keeper that it does reach for the view, and does so again each half second. Pushing the view at each change of an address would not be enough, as a push can be missed.

**Cost.** While such a call waits, its client asks each keeper for the view at most four times a second.

**Test.** `a_call_that_reaches_none_of_its_keepers_asks_another_where_they_are` in `crates/client/tests/calls.rs`.
