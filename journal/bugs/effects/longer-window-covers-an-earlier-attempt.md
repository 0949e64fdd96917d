# A longer deduplication window covered an attempt from before it

**Found by** a developer (a model), by reading, while fixing [a first declaration](declaration-covers-an-earlier-attempt.md). The simulator then showed the second request.

**How it showed.** A payout stalled at a bank for longer than the bank kept its keys. An operator then declared a longer window. When the attempt timed out, the payout was sent again, under a key that the bank may have forgotten.

**Cause.** A later attempt was judged only by the window that was declared at its own time.

**Fix.** An effect's row keeps the window of its first attempt, and the shorter of that and the present one counts.

**Test.** `a_longer_window_does_not_cover_a_payout_that_was_first_sent_under_a_shorter_one`.

**Cost.** The row of an open effect of such a service has a few more bytes. To lengthen a window during an outage does not help the effects that are already in doubt: they become `unknown` when the old one ends.
An effect that release 0.5 first sent has no such record, and [is not sent again](declaration-covers-an-attempt-of-an-old-release.md).
