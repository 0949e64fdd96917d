# The repeat of a call that was lost whole paid again

**Found by** independent testers (models), first in the manual and then on real processes.

**How it showed.** A call paid, and both disks that had its commit were lost. After `recover`, its client repeated the key, and the bank got the payout again.
Or the client recalled the key and got 404, or cancelled it and got `{"cancelled": true}`, and then paid under a new one. A repeat that was declined said nothing of its first run.

**Cause.** With no archive, nothing in the cluster has the key, and the cluster took that for proof that it was unused.

**What no code can know.** Take two runs in which the survivor is cut off at the same entry. In one, a client then calls with an undated key, and the call pays and sends nothing to a shard that keeps it.
In the other, that request never arrives. After the loss, every disk is the same in both, and so is the client's next request. It must pay in the second run and must not in the first.
Only the service's records tell them apart. [No mark on reruns can cover it](later-work-pays-a-reruns-money.md#why-no-rule-ends-all-such-cases). So the only true answer is "it may have run".

**First fix, in release 0.6.** A recovered shard raises its floor over every date that a lost key can have, so such a dated key gets 410. `recover` pauses every service.
Undated keys still ran again, and their cancellation still said true, even in the runbook's own steps.

**Fix.** After a recovery or a replacing restore, an undated key with no outcome gets 503 to its call and its recall, and its cancellation ends it with `key_expired`. That lasts until an operator accepts such keys again.
A key that is known to have run gets `key_expired` at once. The doubt is two revisions among the policies: that of the last loss, and that of the last loss which an operator has accepted.

| Option | Result |
| --- | --- |
| Mark the calls of old dated keys as reruns | Not built. Their debits would commit, and each new payout of the first 16 s would need an operator. |
| Mark every undated key's call, for some time | Not built. A client may repeat a key at any time. |
| Set `--undated-keys refuse` after a loss | Not built. Its 400 says that nothing ran, and deletions are exempt from it. |
| Doubt keys only on the shards that were recovered | Not built. A shard that has lost commits cannot tell an old acceptance from a new one without comparing clocks, so it would need an order of its own, with its own audit and route. |
| Let a known key run again once its line is discarded, as release 0.6 did | Dropped. Its repeat could be declined, and then told its caller that nothing had happened. |
| End a known key by storing an outcome for it | Not built. An invocation can be under way at the loss, and release 0.6 has left rows with no outcome. One test at each answer covers both. |

**Cost.** Callers with undated keys, on every shard, and deletions with no key wait for the operator. A lost call that is listed is booked by hand or made under a new key.
New dated keys get 410 for 16 s, even if the recovery lost nothing. A shard that has lost nothing and has no locks pays one test of a flag for each call.

**What is left.** An operator who accepts without cancelling the keys that have paid lets their repeats pay again.

**Tests.** `testing/sim/tests/cases/lost_keys.rs`, which catches `lost-key-runs.patch` and `lost-key-cancelled.patch`, and `crates/twinrun/tests/backup/lost_keys.rs` on real processes.
`the_repeat_of_a_dated_key_that_a_recovery_has_lost_pays_nothing` covers dated keys.
