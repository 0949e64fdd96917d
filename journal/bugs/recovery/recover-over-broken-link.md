# `recover` erased the only whole disk, although its keeper answered

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Two keepers started on empty disks, and one of them had no link to the third, as when the third's configuration still has its old address. `recover --accept-data-loss` exited 0, and 61 of 180 accounts were gone.
The third keeper then dropped its own copy.

**Cause.** A forced candidate does without every peer that it has not heard for 2 s. The other empty keeper voted for it, although it heard the third keeper and its longer log. The command did not look at the links.

**Fix.** A replica gives no forced vote while it hears another peer stand with a better log, so that peer wins. If the survivor is cut off from both, no voter can know.
So the command first has the keepers that answer it ping each other, and does nothing if two that share a recovering shard cannot. It then gives the replicas 2 s to hear each other.
Rust's `Admin::force_recovery` does both too, for each call. The command does them once, and then calls `force_recovery_unchecked`.

**Cost.** The command takes 2 s longer. A recovery waits until such a link is mended, or one of its keepers is stopped. Links that break just after the pings are covered by [a later fix](recover-on-slow-disks.md).

**Tests.** `a_recovery_over_a_broken_link_takes_the_log_that_one_empty_keeper_hears` in `testing/sim/tests/cases/forced_elections.rs`, and `recover_does_not_do_without_a_keeper_that_only_the_operator_reaches` in
`crates/twinrun/tests/deployment/survivors.rs`.

**Closed** in 0.5, where [a roll call and a plan](../../design/recovery-roll-call.md) replace this fix and its limits.
