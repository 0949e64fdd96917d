# A process test failed now and then while it set up its rehearsal

A model saw `a_keeper_that_dials_a_running_rehearsal_does_not_pass_on_its_answers` fail on a busy host, and then in 6 of about 150 repeats. A rehearsal's keeper had exited at its start. Both causes were in the test.

| Cause | Fix |
| --- | --- |
| It rewrote the shared configuration before each keeper's start, so the one before could read an empty file. | It writes the file once. |
| `free_address` let go of a port that the kernel had chosen, and once gave two founders the same one. | It claims its port as a local cluster does. |

The test's faults, limits and assertions are unchanged.
