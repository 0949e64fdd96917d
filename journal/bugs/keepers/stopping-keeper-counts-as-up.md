# `safe-to-stop` counted a keeper that was stopping

**Found by** a model that tested the operator's tools on real processes, with no fault.

**How it showed.** A keeper had had SIGTERM and waited for one of its HTTP calls, which can take 10 s. `status` showed it `up`, and `safe-to-stop` of a second keeper exited 0. Once that one had stopped too, every account read 503.

**Cause.** A lane's status did not say that its keeper was stopping.

**Fix.** It does, and such a keeper is `recovering`, as a stopping worker is.

**Cost.** One more field in protocol 6.

**Test.** `a_keeper_is_not_safe_to_stop_while_another_is_stopping` in `crates/twinrun/tests/api/mistakes.rs`.
