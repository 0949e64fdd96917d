# The dashboard's look-up denied open payouts, refunds and credits

**Found by** an independent tester (a model), on real processes. A model found the credits by reading.

**How it showed.** It said that no effect was open, if a timer or a callee of the call had issued the payout. Once history had expired, it said that no commit followed a refunded payout.
At a payee it missed a credit, if the payee had used or cancelled a key of the same name.

**Cause.** The API gives such effects no idempotency key, and the page ignored `missing_through`. It looked for other entities' commits only if the key was unused.

**Fix.** The page shows the entity's effects that have no key, and counts the open ones of other entities. It says when the history is cut, and always looks for other entities' commits.

**Cost.** Each look-up of a key reads up to 10,000 of the entity's latest commits.

**Tests.** `an open payout that has no key is not denied`, `a refund that the history has dropped is not denied` and `a payee's own key of the same name hides no credit`, in `crates/http/dashboard/test/dashboard.test.js`.
