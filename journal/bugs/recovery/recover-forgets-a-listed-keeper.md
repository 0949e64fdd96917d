# `recover` erased the disk of a keeper that it had just listed

**Found by** a model that tested [an earlier fix](recover-on-slow-disks.md) on real processes.

**How it showed.** Two keepers started on empty disks, and syncs took 2.5 s. The third was paused for 1.5 s just after `recover --accept-data-loss` had listed it.
The command exited 0, and 54 to 90 of 90 accounts were gone. The third keeper then dropped its own copy.

**Cause.** The command asked the keepers twice. Only the second question, which waited 1 s, decided which keepers the recovery had to wait for.
Rust's `Admin::cluster` followed by `Admin::force_recovery` had the same fault. HTTP has no route to a recovery.

**Fix.** Each `Recovering` carries the keepers that answered any question of its listing, even if only their process did. The check fails and names them if one of those gives no status.
That is a `Conflict`, with exit status 1, as a script repeats a command that exits 75, and the repeat would take the keeper for gone.
The second question waits 5 s, and the command prints the keepers that the recovery will do without.

**Cost.** The command takes up to 4 s longer while a keeper is silent. A keeper whose process answers and whose lanes do not must be stopped first. `Recovering` has a new field. No message or file has changed.

**Limits.** A keeper that answers neither the listing nor the second question is taken for gone, even if it answered an earlier command, or answered as a seed while this one connected.
A seed is not counted because its address may not be the view's, so it might never answer the check.

**Tests.** `a_recovery_does_not_do_without_a_keeper_that_was_listed_as_answering` in `crates/twinrun/tests/deployment/survivors.rs`, and
`recover_states_its_risk_and_acts_only_when_that_is_accepted` in `crates/twinrun/tests/api/cli.rs`.

**Closed** in 0.5, where [a roll call and a plan](../../design/recovery-roll-call.md) replace this fix and its limits.
