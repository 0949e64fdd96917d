# `service list` said that a paused service was running

A model that read the client suspected it, and another showed it on real processes. A keeper was cut off while a service and a handler were paused and a machine was quarantined. Asked through that keeper,
`twinrun service list` exited 0 and said that no service was paused. `handler`, `machine` and `build` read the same view, and `node safe-to-stop` took its nodes from it.

**Cause.** The lists used the view of the first keeper to answer. The client's `directory_view` was no better: it asked the keeper that it took for the directory's leader, and any keeper answers that question.

**Fix.** `directory_view` reads the revision through the directory's log, and waits for a view that has reached it. The lists, `node drain` and `safe-to-stop` use it. A read token may now read the revision that way.

**Cost.** One small entry in the directory's log for each list, and no list while the directory has no leader. `status` and the metrics still take any view, since they are needed most in an outage.

**Test.** `a_keeper_that_is_cut_off_lists_no_policy_that_has_changed` in `crates/twinrun/tests/api/nodes_down.rs`. It does not cover `safe-to-stop`.
