# A handler that computed after a lookup in its turn never ended

A model that tested the system found it, with no fault: a lookup of 1 ms and then 1.5 s of computing, or one of 5.5 s and then 100 ms.

**Cause.** The lead's event leaves when it next waits or ends, so it came together with its report. The keeper measured the lead from that event, saw no work, and gave the followers a few milliseconds. Spares were as late, or refused the old clock reading, and the run was abandoned again and again.

**Fix.** A copy reports all its computing in a run, and not only the last stretch. Followers are given that time. If no spare can join, copies that answer pings are waited for as long as starting again would take.
Sending each event before the lead plays on would also halve the latency, but costs a write for each lookup, and leaves the second fault.

**Cost.** A follower that is slow but alive holds up such a run for longer.

**Tests.** `followers_are_given_the_time_…` and `a_long_run_waits_for_followers_…` in `crates/scheduler/src/tests/stalls.rs`.
