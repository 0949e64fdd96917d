# A limit on file size ended a worker at its start

**Found by** a model that tested the system. It came with the fix for [a restart beside a faulty file](restart-meets-faulty-file.md), and was never released.

**How it showed.** Under `ulimit -f 0`, a worker died of SIGXFSZ with no message.

**Cause.** The limit also holds for the file in memory that carries the worker's texts through a restart.

**Fix.** A text that would pass the limit is not written, and the worker then hands on none (`worker/bequest.rs`).

**What is left.** Such a worker reads its files anew when it restarts itself. It exits on a faulty one, and takes one that it had rejected. Each reload adds to the file, so a small limit can also be reached later. A cure needs a carrier that is no file, and was not attempted.

**Tests.** `a_worker_starts_under_a_limit_on_file_size_that_leaves_no_room_for_its_texts` in `crates/twinrun/tests/worker/faulty_files.rs`.

**Closed in release 0.5.** The texts now travel in pipes, which that limit does not cover. Each change writes all the texts into as many new pipes as they need, so nothing grows with reloads,
and an environment variable lists them. I rejected the environment itself, which shows secrets to child processes, and System V shared memory, which would outlive a killed worker. One pipe will not do, as an
ordinary user's holds 1 MiB at most. A worker that has no descriptors for new pipes when it takes a changed file warns, and hands on nothing until the next change.
`a_worker_under_a_limit_on_file_size_restarts_beside_a_faulty_file` was an expected failure, and now passes.
