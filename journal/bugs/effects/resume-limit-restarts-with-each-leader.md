# The 300 s after an inline effect began again with each leader

**Found by** an independent tester (a model).

**How it showed.** Handlers kept returning `Error::retry` after an inline effect. With a keeper's restart, a pause or a split about every 14 s, nine of nine still held their entities after 330 s.

**Cause.** A leader counted only its own time in office, so that an outage would not fail a call that has paid.

**Fix.** A leader that puts such an invocation off logs the total time every 2 s. The hold keeps it, and the next leader adds to it. Time with no leader still does not count, and replicas still require 300 s of witnessed time.

**Cost.** One new item in protocol 8 and one new field of a hold, which is rewritten every 2 s while its invocation is stuck. Each change of leader can add 2 s to the limit.

**Tests.** `the_time_that_an_invocation_is_put_off_adds_up_over_leaders_and_leaves_out_outages` and `a_hold_keeps_the_time_that_its_invocation_was_put_off`.
