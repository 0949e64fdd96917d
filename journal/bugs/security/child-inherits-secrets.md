# A child of a restarted worker inherited its secrets

**Found by** a model that tested the system. It came with the fix for [a restart beside a faulty file](../workers/restart-meets-faulty-file.md), and was never released.

**How it showed.** An app's `main` started a helper before it started the worker. After a restart, the helper could read the node's key and the services' tokens from a descriptor.

**Cause.** The file in memory must stay open through the restart, and nothing closed it until `Worker::run` read it.

**Fix.** The SDK marks it close-on-exec before `main` runs (`worker/bequest.rs`). It looks for the file only in a process that a restart began.

**Limits.** An app whose `main` executes another program in its own place loses the texts. By reading, a child that another thread starts between the restart's last two system calls still inherits the file.

**Test.** `a_child_that_main_starts_after_a_restart_does_not_inherit_the_texts` in `crates/twinrun/tests/worker/faulty_files.rs`.
