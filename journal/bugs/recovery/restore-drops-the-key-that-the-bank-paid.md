# A restore dropped the key under which the bank had paid

**Found by** an independent tester (a model), on real processes.

**How it showed.** A timer paid 700 after the cut, and fired again after the restore. The only listed effect then had a key that the bank had never seen. Settled from the bank's records, it was refunded.

**Cause.** A repeat with the same request took the place of the listed conflict, although a timer's repeat has a new key. The old key was left only in a text, which an orphan overwrites.

**Fix.** A conflict gives way only to a repeat with its own key and request (`note_repeat` in `crates/shard/src/effects/unbooked.rs`). Otherwise both are listed, and an operator who goes by keys alone gets the right books.

| Option | Why not |
| --- | --- |
| Give the repeat the old key | Its handler has been given the new one, and may have stored it. |
| Keep the old key in a field of the repeat | A file of settlements that is made by key would still refund it. |

**Test.** `a_payout_that_is_repeated_under_another_key_stays_listed_under_its_own`.

**Cost.** An operator books and closes the later payouts of sends and timers, which used to leave the list by themselves.
