# A send that overran its 60 s held its entity for 244 s

A model that tested [the fix for verdicts on uncommitted states](../clients/cancelled-call-fails-another.md) found it. Two sends shared a run. The first stored `cx.now()`, and the second slept for 100 s in its turn. That one bounced after 244 s, where release 0.3 took 61 s.

**Cause.** The whole run was given up, so the first send ran again and left another state. The crew's reports then named a state that never committed, and gave no verdict. The request was probed on one machine after another, for 60 s each.

**Fix.** A copy whose step is overdue reports the steps before it, as it does when a run's clock reading goes stale. They commit, so the crew's reports hold for the present state. The named request goes first in the next run, before a waiting call can change that state.

**Rejected.** Running the request again on a whole crew, which would still take two minutes.

**Cost.** A step that is not its run's first no longer has the half second of grace after its 60 s, and runs again if it needed that.
One that makes lookups is still tried on one machine after another, as only its lead can name it.

**Tests.** `a_send_that_overruns_its_minute_frees_its_entity_whatever_ran_before_it` and `a_send_that_overruns_its_minute_behind_another_goes_before_the_calls_that_came_meanwhile` in `testing/sim/tests/cases/rooms.rs`,
and `the_steps_before_an_overdue_one_are_reported_when_it_is_named` in `testing/handlers/tests/engine.rs`.
