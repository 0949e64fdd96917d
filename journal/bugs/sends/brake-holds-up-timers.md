# A finite batch that is braked holds up its shard's other timers (partly open)

A model that tested the system found it, with no fault. 100,000 timers fell due together, and each made two sends that made none. An unrelated timer of 100 ms had not run after 120 s.

**Cause.** The batch makes more sends than it ends, as its own sends queue behind it. The brake has one limit for the whole shard, and entities wait for it in line.

Another model showed that it need not end. After one pause of the workers, 72,000 periodic timers that each paid two accounts stayed braked, at 200 a second of 3,000.

**Fix.** Undelayed sends to another handler count as made only once the backlog is eight times the threshold, or a receiver is flooded. A handler that calls itself is slowed as before.

At first timers of under a second were excused too. Overdue timers are counted by how many have fired, so a model had two handlers set ten for each other, and 2.4 million waited before the brake acted
(`timers_that_two_handlers_set_for_each_other_are_slowed_as_soon`).

Braking only while the backlog grows was rejected. A batch's payments to its own shard do make it grow, for as long as it is braked.

**Cost.** Two handlers that multiply by calling each other now reach 262,144 waiting sends in a shard before they are slowed.

**What is left.** A batch whose backlog passes that size, or whose sends go to its own handler, is still slowed. Braking only the handlers that make more than they end would free other handlers' timers, and `queues/slow_sends.rs` can already hold one handler's sends back. It would not speed up the batch, or help a timer of the same handler.
That takes a send's generation, which its stored form lacks.

**Tests.** `a_batch_of_timers_that_each_pay_two_others_is_not_slowed`. `a_huge_batch_of_timers_with_two_sends_each_holds_up_no_other_timer` is expected to fail.

**In 0.5** each handler has [a line of its own](../../design/budget.md), so other handlers' timers no longer wait, and that test passes. The batch itself is still slowed.

**In 0.7** [one quota](../../design/send-quota.md) has replaced all this, and its tests are in `testing/sim/tests/cases/quota.rs`.
