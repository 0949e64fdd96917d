# A finite batch that is braked holds up its shard's other timers (open)

A model that tested the system found it, with no fault. 100,000 timers fell due together, and each made two sends that made none. An unrelated timer of 100 ms had not run after 120 s.

**Cause.** The batch makes more sends than it ends, as its own sends queue behind it. The brake has one limit for the whole shard, and entities wait for it in line.

No fix was tried, for lack of time. Braking only the handlers that make more than they end would free other handlers' timers, and `queues/slow_sends.rs` can already hold one handler's sends back. It would not speed up the batch, or help a timer of the same handler.
That takes a send's generation, which its stored form lacks.

**Test.** `a_batch_of_timers_with_two_sends_each_holds_up_no_other_timer` is expected to fail.
