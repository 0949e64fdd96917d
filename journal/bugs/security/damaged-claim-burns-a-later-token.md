# A damaged claim made a later payout unknown

**Found by** the simulator, in one of 10,000 seeds: 50007911 on `c5425e3`. It has not been shown on real processes.

**How it showed.** A payout was listed as `unknown`, although its sender lived and never sent it. Nothing was paid twice or lost.

**Cause, by reading the trace.** A bit flipped in an earlier claim for the same worker, most likely turning its token's term from 1 to 5. A worker uses up a token before it checks the claim's proof, so that it can say
that nothing was sent. Four terms later that token was issued, and the worker had used it and no longer had the record.

**Fix.** A worker remembers for good which tokens it has handed back, as ranges. The real claim is then reported as unsent, and the effect is claimed again.

Dropping a claim that fails its proof was rejected. The keeper would not learn of the damage, and a damaged inquiry, which has no proof, uses up a token in the same way.

**Cost.** 16 bytes for each run of tokens that are handed back.

**Test.** `a_token_that_a_damaged_message_used_up_is_known_as_unsent_for_good` in `testing/handlers/tests/claims.rs`. It replaces an expected failure which required that the worker call a token unsent and later send under it.
That would be unsafe. The seed no longer reaches the bug, with the fix or without.
