# After a power cut, a new shard waits for a keeper that never had its log

**Open, but for the advice of `status`. Found by** an independent tester (a model), with `twinrun-sim --seed 770120 --troubles EmptyDisk,Blackout,Blackout,Split --purses` on `cd6420ab9`.

**How it shows.** A split's child starts with two voters, and the power fails before its third keeper has any log of it. The child then waits for `twinrun recover`, although no disk is harmed.
Nothing is lost, but open effects become `unknown`. `status` said to start the third keeper on its own disk, where it already ran.

**Cause.** Two voters that restart together need a third log to show that [they were not replaced](stops-that-remain.md). A keeper that never had the log looks like one on an empty disk.

**What changed.** `status` and the manual now say to run `recover` unless that keeper has another disk. No change of the election's rules was tried, as a mistake there could lose commits.

**Tests.** `known_issue_a_child_outlasts_a_power_cut_before_its_third_keeper_has_a_log` is expected to fail. `the_status_of_a_child_whose_third_keeper_never_had_a_log_names_the_way_out` follows the advice.
