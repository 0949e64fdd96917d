# A worker that restarts itself exited on a faulty file

**Found by** a model that read the code, and confirmed on a real worker.

**How it showed.** A running worker kept its earlier configuration when `twinrun.toml` was saved with a mistake. When a handler crashed, it executed itself again, read the file and exited.

**Cause.** A restart was a new start, and carried over only the request that caused it. The credentials and the services file were read again in the same way.

**Fix.** A worker writes the texts that it goes by to a file in memory, which stays open through the restart (`worker/bequest.rs`). The new process uses one in place of a file that it would have exited on, or [rejected](restart-takes-rejected-file.md).
The configuration is written as it is in force, with what faulty files have withdrawn, and before that takes effect. The new process then takes the withdrawals of the present file too, before it listens.
The services file and the certificates that it names are kept or replaced together.

**Rejected.** The environment, which would show secrets to every child, and cannot follow a reload for a restart that may not allocate. A file on the disk, which a real start could find stale.

**Cost.** One more open file, and a second copy of the secrets in the worker's memory. Other systems than Linux keep nothing, and so exit as before.

**Tests.** Those in `crates/twinrun/tests/worker/faulty_files.rs`.
