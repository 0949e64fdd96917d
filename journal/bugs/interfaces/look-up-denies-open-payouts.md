# The dashboard's look-up denies open payouts and refunds

**Open,** with no test yet.

**Found by** an independent tester (a model), on real processes.

**How it shows.** It says that no effect is open, if a timer or a callee of the call issued the payout. Once history has expired, it says that no commit followed a refunded payout.

**Cause.** The API gives such effects no idempotency key, and the page ignores `missing_through`.

**Tried.** Showing the entity's effects that have no key, and saying when the history is cut, passed the tester's script. One new browser test failed, so it was not merged.
