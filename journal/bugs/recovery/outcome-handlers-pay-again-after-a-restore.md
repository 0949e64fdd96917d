# After a restore, an outcome handler paid its fee again

**Found by** an independent tester (a model), on real processes, following the manual's steps.

**How it showed.** A payout was open at the cut, and its outcome handler paid a fee afterwards. The operator settled the payout in the restored cluster, and the bank got the fee again under a new key.
After a backup's restore, the fee did not exist yet when the operator compared the pending effects. After an archive's, a timer's payout of the same call had used up the fee's guard.

**Cause.** An outcome handler runs only after a settlement, when every other guard has ended, and it issued ordinary effects. And the archive's guard was a count, which any request lowered.

**Fix.** A restored shard marks each effect whose outcome the old cluster may have told: one that was open at the cut, was withheld, or was stopped as a possible repeat.
Its handlers run as reruns, as after a forced recovery, so nothing that they lead to is sent. See `crates/shard/src/effects/inherited.rs`.
The effects that were open are not marked if an archive shows that nothing was sent after the cut, which is usual after a lost site.
A later effect also guards its own request until that very request comes.

| Option | Why not |
| --- | --- |
| Have the operator compare the pending effects again after settling | A handler's sends and timers come later still. |
| Lower the count only for the same request | A standing order with a date in its request would never pay again. |
| Stop only the same request | A repeat with a date in its request would be sent. |
| Renew the mark at each settlement | A standing order that its outcome handler renews would never catch up. |

**Tests.** `crates/twinrun/tests/backup/outcomes_effects.rs`, and three in `crates/shard/src/tests/restores.rs`.

**Cost.** An operator settles, and may have to make by hand, effects of such handlers that the old cluster never sent. That goes for a copy too.
A handler that answers each refusal with a new effect at once gets only unknown ones. Version 8 has a new log item and two new fields of rows.

**What is left.** A backup knows nothing of the sends and timers that the old cluster ran, as the manual says.
