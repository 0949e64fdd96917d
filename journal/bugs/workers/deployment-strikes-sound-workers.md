# A plain deployment quarantined a sound worker

A model that tested release 0.3 restarted the workers under load with a build that worded a lookup differently. Sound workers got strikes, and one was quarantined.

A prelude's tape named only the worker that had recorded it, and that worker's build was looked up later, when it had restarted. So a tape of the old build passed for one
that the new build had recorded wrongly.

The recording now keeps its build, which chooses the crew and explains a divergence. Recording every such prelude again at once was rejected, as most tapes still fit the new build.
It costs nothing.

Test: `a_tape_that_a_restarted_worker_recorded_with_its_old_build_strikes_nobody` in `crates/scheduler/src/tests/builds.rs`.
