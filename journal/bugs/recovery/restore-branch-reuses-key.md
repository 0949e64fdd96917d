# After a restore, an invocation's other branch reused an effect's key

A model that tested restores on real processes found it. A handler pays inline, and then issues a fee if that was performed, or a recall if it is unknown. The old cluster issued the fee.
The restored one told the handler `Unknown`, and its recall had the fee's key. A bank that deduplicates answered 200 and recalled nothing. `effects withhold` of a retried inline effect leads to the same.

**Cause.** A key is a hash of the invocation's ID and the effect's ordinal, and the restore changes what the invocation is told.

**Fix.** An inline effect that a restore or a withholding takes over is marked. Once its invocation has been told `Unknown`, each effect with a later ordinal is issued as `unknown`, with the cause in its
detail, and is never sent. A handler's settlement does not count for it, as the service's webhook names only the key. The mark takes the place of the row's `inline` flag, and has the same encoding for the old values.

| Rejected | Why |
| --- | --- |
| Hash the request into the key, or only into the key that is sent | A repeat of one payout can have other bytes, such as a time, a random reference or a rate. It would be paid twice. And `next_effect_id` gives the ID before the request exists. |
| Salt the later ordinals | A handler that makes the same next effect on both branches would be paid twice. |
| Hold the invocation until an operator has settled its inline effect | The old cluster may itself have told it `Unknown`, so `Performed` can be the other branch too. |

**Cost.** An operator must deal with those effects, as with all that were open at the cut. That holds even if the old cluster never got that far. So the tester's script, which expects the bank to get the recall,
cannot pass. A copy that expects the recall to be listed, never sent, and booked once it is settled passes, for an inline recall too.

**Tests.** `crates/shard/src/effects/tests/inherited.rs`. The simulator's check that no effect is unknown without a cause expected these effects to be sent, and failed on 5 of 300 seeds. It now works out from the backup's rows
which effects follow an awaited one, and accepts such an effect as unknown only if no worker ever had a claim on it (`testing/sim/src/inherited.rs`).

## What has no fix

An invocation that began after the cut is run again by its client's retry, on other state or with other answers, and asks for request B. Take two runs that have the same backup. In one the old cluster sent B
under that key. In the other it sent a different payment, A. The restored cluster gets the same inputs in both, so it gives B the old key in both, and loses B in the second, or a new key in both, and pays twice in the first.
It cannot stop either, as a retry looks like any new invocation. A key that covers the request tells those two apart, but not A from a B whose timestamp has changed, which only the application can.
Paying twice is the worse outcome, so the key stays. Services stay paused after a restore, so that an operator can compare the requests.

Test, expected to fail: `a_retry_that_takes_another_branch_after_a_restore_gives_its_effect_another_key`.
