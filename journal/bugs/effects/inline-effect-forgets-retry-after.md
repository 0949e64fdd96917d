# A repeated call forgets its inline effect's `Retry-After` (open)

**Found by** a model that tested the connectors on real processes.

**How it shows.** The bank answered an inline payout with 429 and `Retry-After: 600`, and the caller repeated its key after each 503. The bank was asked again after 32 and 63 s. Nothing was paid twice.

**Cause.** The effect is withdrawn after one timeout, which deletes its row and the pause in it. The repeat issues it afresh, and the service's own pace holds for at most 30 s.

**Why it is open.** No cure was built. The pause would need a row that outlives the effect. It has no test.
