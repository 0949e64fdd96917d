# A new declaration of deduplication covered an attempt from before it

**Found by** an independent tester (a model), by reading. The simulator then showed the second request.

**How it showed.** A payout stalled at a bank that did not deduplicate. The bank began to record keys, and an operator declared that. When the attempt timed out, the payout was sent again, under a key that the bank had never recorded.

**Cause.** The window counted from an effect's first attempt, and only the later attempts were checked for a declaration.

**Fix.** The first claim carries the declaration too. Without one the effect has no window, and so becomes `unknown`.

**Test.** `a_payout_that_was_sent_before_its_bank_was_declared_to_deduplicate_is_left_to_lookups`.

**Cost.** An attempt that is open when a service is first declared, and then proves nothing, is left to a lookup or an operator. [A longer window](longer-window-covers-an-earlier-attempt.md) had the same fault.
