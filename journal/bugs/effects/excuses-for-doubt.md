# The checkers excused unknown effects and paid refunds too widely

A model that read the tests of release 0.3 found that one worker's death or one lost answer excused every `unknown` effect of a run. A payout that was paid, refunded and unlisted
was excused whenever its sender had died.

- In the simulator, an effect may be unknown only if the bank troubled that effect, its own sender was stopped, or a restore found it open. An effect names only its last sender, so with a deduplicating bank any stopped worker still counts.
- `twinrun chaos` asks the same of each effect's own sender.
- A sender's death no longer excuses an unlisted paid refund in either. The simulator still excuses one that the bank itself hung up on.

The operator of `twinrun chaos` now looks again at each refund whose answer was never heard, once the bank holds no request, and closes those that were not paid.
