# A quarantine could leave the active build without a crew

**Found by** a model that read the code. A test of the directory confirmed it, and it was not run on real processes.

**How it showed.** With 4 machines on the active build and 11 on another, strikes quarantined two of the 4. No call could then run, and no alarm was raised.

**Cause.** The check that a crew is left counted the machines of all builds.

**Fix.** From protocol 6, a machine of the active build's last crew is not quarantined. Strikes raise the alarm, and an operator's command is refused. Earlier logs replay as they were applied.

**Cost.** To quarantine such a machine, first add a worker to the active build or activate another.

**Test.** `a_quarantine_leaves_a_crew_on_the_active_build` in `crates/shard/src/directory/tests.rs`.
