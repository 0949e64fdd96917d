# One slow upload failed the test that a wait for a cut uses no limit

**Found by** a developer (a model), whose change gave the simulator other dice.

**How it showed.** On seeds 160 and 173, 100 payouts took over 20 s.

**Cause.** The test was wrong. One upload of the simulated archiver can take up to 30 s, and on both seeds one took about 20 s. No payout may leave in that time.

**Fix.** `the_wait_for_a_cut_does_not_count_against_the_limits` allows 40 cuts, where 20 s held about 50, and 10 s outside the slow uploads, where 20 s held about 12. It runs both seeds too. The system is unchanged.
