# A parked send ran again on the machines that had diverged

A model found it by reading the fix in [bugs/workers/retries-on-the-same-machines.md](../workers/retries-on-the-same-machines.md). The simulator showed it with three of six workers down.

**Cause.** A retry with no fresh crew is handed back, which parks a send, and parking cleared its divergences.

**Fix.** From protocol 6 on, a send that is parked without an outcome keeps them, as a call does, and the leader reads them when it opens the send. A try that has had its outcome, such as a decline or a fourth divergence, still starts a new count.

**Cost.** Such a send waits until a second crew is in service, and then for its next try, which is up to 60 s later.

**Test.** `a_send_that_diverges_with_no_fresh_crew_up_does_not_run_on_its_last_one` in `testing/sim/tests/cases/sends.rs`.
