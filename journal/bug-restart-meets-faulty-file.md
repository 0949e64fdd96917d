# A worker that restarts itself exits on a faulty file (open)

**Found by** a model that read the code, and confirmed on a real worker.

**How it showed.** A running worker kept its earlier configuration when `twinrun.toml` was saved with a mistake. When a handler crashed, it executed itself again, read the file and exited.

**Cause.** A restart is a new start, and carries over only the request that caused it. The credentials and the services file are read again in the same way.

**Open, and not attempted.** No answer is wrong, and the worker has reported its effects by then. A cure must pass the last good files through `exec`, with what the faulty ones have withdrawn since.
A slip there would bring a revoked keeper back.

**Test.** `known_issue_a_worker_restarts_itself_beside_a_faulty_configuration` in `crates/twinrun/tests/worker/main.rs` is expected to fail.
