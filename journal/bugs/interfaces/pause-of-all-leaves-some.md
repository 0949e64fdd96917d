# `service pause '*'` succeeded while a bank went on being paid

**Found by** a model that tested the operator's commands.

**How it showed.** After `service limit bank`, `service pause '*'` exited 0 and `bank` still ran. A service that was once paused and resumed did the same.

**Cause.** `*` stands only for the services without a policy of their own. The manual said so for `resume` alone.

**Fix.** The pause is kept, but the command exits 1 and names the services that still run. Over HTTP it is a 409 `conflict`.

Pausing those too was rejected. `resume '*'` must leave them alone after a restore, so it would not undo such a pause.

**Cost.** A script that means to pause only the unlisted services now gets that error.

**Test.** `a_pause_of_all_services_is_no_success_while_one_runs_by_its_own_policy` in `crates/twinrun/tests/api/mistakes.rs`.
