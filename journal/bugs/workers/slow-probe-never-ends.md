# After a short pause, a slow handler was probed for ever

A model that tested release 0.3 paused a worker for 0.3 s during a turn of 6 s. The entity never served again. A long queue of slow calls did the same with no fault.

A probe runs on one worker first, and the rest of its crew then joins the same dispatch. They refused its clock reading as over 5 s old, or were taken to be late. The run was given up and
probed again. A run also had 60 s for all its steps.

If a probe's worker has survived and the run is given up all the same, its requests may now go to a whole crew once, with a fresh reading. Their scores stay, so one that kills workers is
still withheld. Runs [stop after 2 s](../sends/timer-early-on-stale-clock.md), and each step has its own 60 s. Letting late copies accept an old reading was rejected, since it weakens the check on the leader's clock.

It costs such a handler one more run, with its lookups. A run of several steps that never ends is given up 2 s later than before.

Test: `a_turn_too_slow_for_copies_to_join_its_probe_commits_on_a_whole_crew` in `crates/scheduler/src/tests/hazards.rs`.
