# A pause of a misspelt name reported success

A model that tested the operator's tools ran `service pause Bank` and `handler pause account/withdrawal`. Both exited 0, and the payments went on. Only the name's syntax was checked.

A worker's catalog now lists its services and all its handlers. After the pause is in force, the command asks the workers. If some answer and none has the name, it fails with `not_found`.
Refusing the pause was rejected, as one must work while no worker answers and before a build is deployed. A warning was rejected, as a script would not see it.

The cost is that a pause returns up to 1.8 s later while workers hang, and that a script which pauses ahead of a deployment must accept `not_found`. A misspelt name still passes while no worker answers.
`service limit` and `service deduplicates` are not checked.

Test: `a_pause_of_a_name_that_no_worker_has_is_kept_and_is_no_success` in `crates/twinrun/tests/api/mistakes.rs`.
