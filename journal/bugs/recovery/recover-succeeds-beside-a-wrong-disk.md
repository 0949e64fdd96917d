# `recover` reported success while a wrong disk kept every shard stopped

**Found by** a model that tested [an earlier fix](recover-on-slow-disks.md) on real processes.

**How it showed.** One keeper ran on a disk that an earlier recovery had given up, a second was empty, and the third had restarted. `recover --accept-data-loss` exited 0 each time, and every shard stayed at 503.
A rehearsal's disk did the same. The manual said that a recovery does without a replaced disk.

**Cause.** A keeper learns that its disk is wrong from a leader, or from two peers that agree. Here it had neither, so the order named it, and it refused the other disk's log. The command reported only that the replicas had taken the order.

**Fix.** The stop stays, as nothing shows which disk is right: a recovery that did not wait served a rehearsal's balances. If a replica says that its log conflicts with a peer's, the command now waits up to 20 s for its shard to have a leader.
Otherwise it exits 1, and says to stop the keeper that has the wrong disk. The manual says so too.
A replica that only lacks a witness does not count. A sound survivor beside two empty disks says that, and on slow disks the advice could have made an operator stop it.

**Cost.** Such a command takes up to 20 s longer. On very slow disks it can fail although a leader follows. Rust's `Admin::force_recovery` still reports only that the order was taken.

**Tests.** `recover_fails_while_a_keeper_on_a_disk_from_another_run_keeps_shards_stopped` in `crates/twinrun/tests/deployment/survivors.rs`.
For the stop itself, `a_recovery_does_without_a_disk_that_an_earlier_one_gave_up` in `testing/sim/tests/cases/forced_elections.rs` is expected to fail.

**Closed** in 0.5, where [a roll call and a plan](../../design/recovery-roll-call.md) replace this fix and its limits.
