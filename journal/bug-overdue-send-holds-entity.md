# A send that overruns its 60 s can hold its entity for 244 s

It is open. A model that tested [the fix for verdicts on uncommitted states](bug-cancelled-call-fails-another.md) found it. Two sends shared a run. The first stored `cx.now()`, and the second slept for 100 s in its turn. That one bounced after 244 s, where release 0.3 took 61 s.

**Cause, by reading.** The crew's reports name a state that never commits, so they give no verdict. The request is then probed on one machine after another, for 60 s each.

**Cure, not tried.** Run a request whose only incidents are `OutOfTime` on a whole crew, as it stops no worker. That would still take two attempts. The earlier fix stays, as the bug that it cured failed a sound call for good.

**Test.** `a_send_that_overruns_its_minute_frees_its_entity_whatever_ran_before_it` in `testing/sim/tests/cases/known_issues.rs` is expected to fail.
