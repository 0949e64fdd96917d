# Sends that doubled by way of an atomic call or an outcome were not stopped

**Found by** an independent tester (a model).

**How it showed.** A handler's callee sent it two sends, or it issued two effects whose outcome handler sent to it again. The backlog grew for ever, past [the cap](multiplying-sends-fill-the-memory.md).

**Cause.** The leader follows which handler's sends lead to which. A callee commits under a step of its loan, which names no handler, and an effect was no send at all. So neither cycle was closed.

**Fix.** The shard that decides an atomic call counts all its parts' sends and effects as the caller's. An effect counts as a send to its outcome handler, but only for the least share of runs that outcomes must have led to:
what the outcome handlers have sent back, less all that may still wait, less the runs that issued nothing. That share of the waiting effects counts towards the cap too, as they gather there if the bank is the slower side.

**Rejected, on paper.** Each of these would stop a sound handler.

| Option | What it would stop |
| --- | --- |
| Count each effect as it is issued | A large batch whose outcomes only report back, while its bank is slow |
| Count it as its outcome comes | Standing orders, as a bank comes back |
| Count all of a run's effects | A few hundred payrolls whose reports lag |
| Count waiting effects as waiting sends | Nothing, but an outage would slow every batch |

To take every waiting send for one that was sent back was built first. It missed the doubling, as many of those sends are outcomes.

**Cost.** A background send's timers and callees' commits are decoded once more. A tree of effects that ends is now stopped at the cap, as one of sends is.
A new leader must run through the sends that it inherits before it can tell a cycle from a batch, so each can let the backlog grow about fourfold.

**What is left.** The way back from an outcome is followed only through sends. So a cycle is missed if it passes two effects in a row, and can be if it branches by sends and only then issues an effect. To follow effects there would stop the first row above.

**Tests.** `sends_that_double_by_way_of_atomic_calls_are_stopped`, `sends_that_double_by_way_of_outcomes_are_stopped` and `a_batch_of_payouts_whose_outcomes_report_back_is_never_stopped` in `testing/sim/tests/cases/rooms.rs`.
`effects_count_only_for_the_runs_that_outcomes_have_led_to` in `multipliers.rs` has six cycles and ten sound programs, and the expected failure after it shows what is left.

**In 0.7** [one quota](../../design/send-quota.md) has replaced all this, and its tests are in `testing/sim/tests/cases/quota.rs`.
