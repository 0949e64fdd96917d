# The Rust client panicked if its patience had no end

**Found by** a model that tested the clients on real processes, with no fault.

**How it showed.** With `Patience::insisting(Duration::MAX)`, reading the feed panicked once any shard had split.

**Cause.** The wait for a newer view added the patience to an `Instant`, which overflowed. `Access::found` and `Admin::backlog` did the same.

**Fix.** The first two compare the time that has passed with the patience, and `backlog` caps it.

**Test.** `a_view_may_be_awaited_with_endless_patience`.
