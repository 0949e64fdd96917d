# A damaged claim made a later payout unknown

**Found by** the simulator, in one of 10,000 seeds: 50007911 on `c5425e3`. It has not been shown on real processes.

**How it showed.** A payout was listed as `unknown`, although its sender lived and never sent it. Nothing was paid twice or lost.

**Cause, by reading the trace.** A bit flipped in an earlier claim for the same worker, most likely turning its token's term from 1 to 5. A worker uses up a token before it checks the claim's proof, so that it can say
that nothing was sent. Four terms later that token was issued, and the worker had used it and no longer had the record.

**Open.** No fix was tried. A worker could drop a claim that fails its proof, and leave the token to the keeper's inquiry. It would then no longer report the damage.

**Test.** `a_claim_whose_token_is_damaged_leaves_later_tokens_alone` is expected to fail.
