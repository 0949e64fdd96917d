# One damaged base refused every `restore --until`

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a bit flipped in the newest base, a restore to an earlier time failed with "cannot list the effects after the cut", although the log was whole.

**Cause.** There were two ways to load a base. The searches for later deletions and for forgotten effects used the one that did not fall back.

**Fix.** `Replay::load` is the only way, and always falls back on the bases before.

**Test.** `a_restore_gets_past_a_damaged_base_and_last_cut_and_hides_no_payout`, which now restores an earlier time too, and failed there before the fix.

**Cost.** None.
