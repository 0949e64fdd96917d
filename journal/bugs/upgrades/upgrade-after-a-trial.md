# After an upgrade, a cluster that had once tried a build served nothing

A model that tested the operator's tools tried a build under 0.3, rolled it back, and upgraded by the manual. Every call got 503, and `status` showed no warning.

A trial pins the active build, as `build activate` does, but the manual's last step was only for those who had activated one. And `status` counted the workers of every build as usable.

The step now applies to everyone. `status` counts only the active build's workers, and names `build activate` if others are idle. The pin stays, as it is what keeps a build from taking over
against the operator's choice. So an operator who skips the step still has an outage, and is told why.

Test: `workers_of_a_build_that_is_not_active_are_not_counted_as_usable` in `crates/client/src/admin/cluster.rs`.
