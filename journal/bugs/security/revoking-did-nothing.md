# Revoking a node could do nothing

**Found by** a model that tested release 0.3.

**How it showed.** Workers that were installed as the manual said went on obeying a revoked keeper. `twinrun init revoke wroker-5` exited 0, and worker-5 went on running handlers.

**Cause.** The manual gave workers only seeds, and the list of revoked nodes is in `twinrun.toml`. The command checked only that its argument was a well-formed name.

**Fix.** Every node needs `--config`. `revoke` takes only a name that has credentials in the folder, or a serial number. A mistyped serial number still passes, as replaced certificates are not kept.
`a_serial_number_that_was_never_issued_is_not_revoked` shows that, and is expected to fail.

Having keepers tell workers the list was rejected. A worker that starts knows no list, so the revoked keeper could be the one that tells it.

**Cost.** An upgrade step: copy `twinrun.toml` to each worker.

**Tests.** `a_worker_does_not_start_without_the_list_of_revoked_nodes` in `crates/net/tests/links.rs`, and `tokens_are_replaced_and_a_worker_revoked_under_load`.

**Closed** in 0.5: `revoke` checks serial numbers against [a register](../../design/recovery-roll-call.md), and that test passes.
