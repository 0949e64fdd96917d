# A worker that restarted itself took a file that it had rejected

**Found by** a model that tested the system.

**How it showed.** A worker had revoked a keeper. It was then given a `twinrun.toml` with other `copies` and no revocation, which it rejected. After a handler's crash it took that file, and let the keeper in again. Given a keeper's credentials, it exited.

**Cause.** The new process fell back on the earlier text only if the present one did not parse. It skipped the checks that compare the two.

**Fix.** It starts from the earlier texts, and takes up the present ones as a running worker does (`net/src/reload.rs`).

**Cost.** A change to `copies`, the shards, the founders' names or the worker's name now always needs a real stop and start. Other systems than Linux keep no texts, and so take the file as before.

**Tests.** `a_restart_does_not_take_the_configuration_of_another_cluster` and `a_restart_does_not_take_the_credentials_of_another_node` in `crates/twinrun/tests/worker/faulty_files.rs`.
