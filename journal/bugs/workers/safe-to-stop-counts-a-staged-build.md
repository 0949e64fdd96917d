# `safe-to-stop` counted a build that was only staged

**Found by** an independent tester (a model).

**How it showed.** Beside four workers of a new build under new names, two of the active build's four were called safe to stop. No takeover followed, so no divergence could be retried.

**Cause.** The [fix for rolling upgrades](../upgrades/rolling-upgrade-of-workers-never-ends.md) counted any build that may take over. The view did not say how its workers had come.

**Fix.** The directory notes the build that the active one's workers are being restarted with, and only that one counts.

**Cost.** A view of version 8 has one more field.

**Tests.** `a_build_is_incoming_only_from_a_restart_under_an_active_name_until_it_takes_over` in the directory, and `the_active_build_may_fall_to_one_crew_only_beside_a_build_that_can_take_over` in the client.
