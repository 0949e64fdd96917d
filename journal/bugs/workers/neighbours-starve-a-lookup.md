# Handlers of 120 ms kept a lookup of 8 s from ever ending

A model that tested release 0.3 found it, with no fault.

**Cause.** A run that waited was given up whenever another handler had computed on its thread for 100 ms, whether or not it had anything to do.

**Fix.** It is given up only if the thread has news waiting, and the run is younger than the hold is long, or if the thread has hung. The age alone is not enough, as a steady neighbour meets most runs while they are young.

**Cost.** The end of a sleep, and the answer for an old run, wait for the neighbour, which can be 5 s.

**Test.** `a_held_thread_displaces_only_young_runs_and_only_once_one_could_go_on` in `crates/sdk/src/worker/pool.rs` checks the rule. Only real processes show the starvation.
