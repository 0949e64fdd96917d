# The 300 s after an inline effect began again with each leader

**Found by** an independent tester (a model).

**How it showed.** Handlers kept returning `Error::retry` after an inline effect. With a keeper's restart, a pause or a split about every 14 s, nine of nine still held their entities after 330 s.

**Cause.** A leader counted only its own time in office, so that an outage would not fail a call that has paid.

**Fix.** A leader that puts such an invocation off logs the total time every 2 s. The hold keeps it, and the next leader adds to it. Time with no leader still does not count, and replicas still require 300 s of witnessed time.

**Cost.** One new item in protocol 8 and one new field of a hold, which is rewritten every 2 s while its invocation is stuck. Each change of leader can add 2 s to the limit.

**Tests.** `the_time_that_an_invocation_is_put_off_adds_up_over_leaders_and_leaves_out_outages` and `a_hold_keeps_the_time_that_its_invocation_was_put_off`.

## An outage under one leader still counted

An independent tester (a model) paused the leader, or killed all workers, for 305 s. A call that had paid then failed after about 10 s of real tries, because a leader counted all its time in office.

A leader now adds up the times from the end of one try to the end of the next, each cut to the 60 s that an attempt may take and the pause before it. So an outage of any length counts as one slow try. Five outages of a minute, with a failed try after each, still use up the limit. A cut at a few seconds would let a handler whose lookups time out hold its entity for an hour.

The test is `an_outage_under_one_leader_counts_as_one_try_at_most`.
