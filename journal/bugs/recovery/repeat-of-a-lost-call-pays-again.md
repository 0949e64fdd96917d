# The repeat of a call that a recovery had lost whole paid again

**Found by** an independent tester (a model), who read it in the manual.

**How it showed.** A call paid, and both disks that had its commit were lost. After `recover`, its client repeated the key, and the bank got the payout again.

**Cause.** With no archive, nothing in the cluster had the key.

**Fix.** As after a restore:

- A recovered shard raises its floor over every date that a lost key can have, by a witnessed time. Such a key gets 410, and never runs.
- `recover` pauses every service before a recovered shard takes a new key, unless the cluster has an archive.

**What no code can know.** Take two runs in which the survivor is cut off at the same entry. In one, a client then calls with an undated key, and the call pays and sends nothing to a shard that keeps it.
In the other, that request never arrives. After the loss, every disk is the same in both, and so is the client's next request. It must pay in the second run and must not in the first.
Only the service's records tell them apart. So an operator who resumes a service without cancelling such keys still lets a repeat pay again. [No mark on reruns can cover it](later-work-pays-a-reruns-money.md#why-no-rule-ends-all-such-cases).

| Option | Result |
| --- | --- |
| Mark the calls of old dated keys as reruns | Not built. Their debits would commit, and each new payout of the first 16 s would need an operator. |
| Mark every undated key's call, for some time | Not built. A client may repeat a key at any time. |

**Cost.** New dated keys get 410 for 16 s, and so do those that were first tried during the outage, even if the recovery lost nothing. Services wait for the operator. Protocol 8 has one more log item and row.

**Tests.** `the_repeat_of_a_dated_key_that_a_recovery_has_lost_pays_nothing`, and `crates/twinrun/tests/backup/lost_commits.rs` for the pause.
`known_issue_a_clients_repeat_of_a_lost_call_sends_no_effect_again` is expected to fail.
