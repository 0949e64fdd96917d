# With no worker on the active build, the metrics and the dashboard showed no trouble

A model that tested the system found it. It activated a build, and later restarted all workers with a new program. Every call got 503, `twinrun_workers` had six `up`, and the dashboard said that the cluster was ready.

**Cause.** Only `status` had been taught to look at the workers' builds.

**Fix.** The metric leaves out sound workers of a build that gets no work, and counts them as `recovering` while the active build has no crew. The dashboard reads the count in the warning of `status`.
A new state with a new rule was rejected, as installed rules would then page for workers that are kept for a rollback.

**Cost.** `twinrun_workers` no longer adds up to all the workers that a keeper watches.

**Tests.** `workers_count_as_up_only_if_their_build_gets_work` in `crates/http/src/metrics.rs`, and the last test in `crates/http/dashboard/test/dashboard.test.js`.
