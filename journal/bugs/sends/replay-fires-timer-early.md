# A timer of 8 s fired at once after 9 s of work on a thread

A model that tested the system found it, with no fault.

**Cause.** A turn's clock is read when it is dispatched. Every copy then replays the prelude, which runs the thread again, and a delay counted from that clock.

**Fix.** From protocol 6 on, a delay counts from 2 s before its entry's time, if the handler's clock is older than that. The entry's time is one machine's word, so it can put a timer off by at most 60 s, and never bring one forward.
A further clock event on the tape was rejected, as stored tapes and every copy's outcome depend on the events. `now()` in such a turn is still the time at which the turn began.

**Cost.** A timer that is aimed at a fixed time fires late by as much as its handler's clock was over 2 s old.

**Test.** `a_delay_does_not_run_out_while_its_handlers_clock_stands_still` in `crates/shard/src/sends/timers.rs`.

## Timers with equal delays

A model suspected that this fix lets two timers with equal delays swap. It does: a leader that is 4 s fast puts off the first, and the next leader does not put off the second. Neither fires early. Under one leader
they cannot swap, as both the entity's clock and the entry's time only rise. Release 0.3 counted every delay from `now()`, which never runs backwards, so the later timer was never due first.

**Options.** Making the entries' times rise across leaders was rejected, as one wrong clock would then put off every later timer. Undoing the fix would let timers fire early again, and so would ignoring more than 2 s of a clock's age.
Moving the entity's clock on by as much as its timer was put off would keep the order, but one machine could then move an entity's time by 60 s.

**Fixed in 0.5.** A timer that is put off stores the time from which it counts in a row of its entity, and later timers count from no earlier time. That time is at most 60 s ahead of a clock that only rises, so the
bound on one machine's word stands. The row moves in a split, and goes when a later timer finds that the entity's clock has passed it. An entity whose timers were never put off has none.
The test is `timers_with_equal_delays_keep_their_order_under_two_leaders`, beside the one above.
