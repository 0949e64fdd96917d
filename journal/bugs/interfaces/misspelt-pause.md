# A pause of a misspelt name reported success

A model that tested the operator's tools ran `service pause Bank` and `handler pause account/withdrawal`. Both exited 0, and the payments went on. Only the name's syntax was checked.

A worker's catalog now lists its services and all its handlers. After the pause is in force, the command asks the workers. If some answer and none has the name, it fails.
Refusing the pause was rejected, as one must work while no worker answers and before a build is deployed. A warning was rejected, as a script would not see it.

The cost is that a pause returns up to 1.8 s later while workers hang, and that a script which pauses ahead of a deployment must accept that answer. A misspelt name still passes while no worker answers.

Test: `a_pause_of_a_name_that_no_worker_has_is_kept_and_is_no_success` in `crates/twinrun/tests/api/mistakes.rs`.

## Three gaps

Models that tested the fix found them on real processes.

- `service limit` and `service deduplicates` were not checked. They are now, also with 0, since a misspelt withdrawal leaves the real service declared. Only lifting what was set under that name is exempt, as it is how a mistake is undone.
- Three workers were asked at a time, and silent ones held their places for the whole 1.8 s. Now twice as many more are asked every 50 ms, until one has the name. Asking all at once would cost each pause a handshake with every worker.
- Over HTTP the answer was 404, which means that nothing ran. It is now 409 `unknown_name`. Plain `conflict` was rejected, as a script could not tell it from a change that was overtaken and not made. The command still exits 4.

Tests: `a_limit_or_a_declaration_for_a_name_that_no_worker_has_is_no_success` and `a_name_and_a_type_are_checked_while_only_the_last_worker_answers`.

## Silence is no confirmation

A misspelt name still passed while no worker answered. Success now needs a worker that lists the name. With none, the change is kept as before, and the command says that it could not check.
