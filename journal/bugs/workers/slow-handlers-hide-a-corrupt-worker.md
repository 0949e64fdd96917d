# A corrupt worker was never found if handlers took over 2 s

A model that tested release 0.3 corrupted every write of one worker, under a handler that took 2.5 s. Every report was `undecided`, and the machine stayed in service.

A round of replays waited 2 s, however long the copies had taken. It now also waits twice the age of the attempt that diverged. A longer fixed wait was rejected, as it would keep
suspects aside for that long whenever a replay is lost. The age includes lookups, which a replay skips, so a lost replay of such a handler is waited for longer than it needs.

Test: `a_corrupt_worker_is_found_though_the_handler_takes_seconds` in `crates/scheduler/src/tests/analysis.rs`.
