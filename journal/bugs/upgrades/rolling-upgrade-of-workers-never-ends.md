# The rolling upgrade could not get through the workers

**Found by** an independent tester (a model), on real processes.

**How it showed.** Of 10 workers at two copies, `node safe-to-stop` refused the seventh, whose restart would have activated the new build.

**Cause.** It asked for two crews of the active build, and the new one takes over only below two crews.

**Fix.** It also counts the workers of a build that may take over, as long as the active one keeps a crew.

**Cost.** Between such a stop and the takeover, a call that diverges has no fresh crew and gets 503. With fewer than four crews' worth of workers, that lasts for several restarts.

**Alternatives.** Asking for two crews of the new build was not built, as smaller clusters could then never finish.

**Test.** `the_worker_whose_restart_would_activate_the_new_build_is_safe_to_stop` in `crates/twinrun/tests/handlers/deployments.rs`.
