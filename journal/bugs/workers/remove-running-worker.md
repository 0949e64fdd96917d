# `node remove` reported success for a running worker, and for a misspelt name

A model that tested release 0.3 removed a worker that was running. The command succeeded, and 30 s later the worker had joined again and ran handlers.
A name that no node had was reported as removed too.

The command asked nobody whether the worker ran, and the directory takes an unknown name for a repeat.

The command now asks the worker's process through every keeper, and refuses if it answers. It refuses a name that is neither listed nor known to have been removed.
The keepers' opinions of the worker's health were rejected as the test: they say `quarantined` whether or not it runs. Removing a frozen worker waits up to 3 s.

Test: `only_a_worker_that_exists_and_has_stopped_is_removed` in `crates/twinrun/tests/api/orders.rs`.
