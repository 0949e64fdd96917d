# One clock fired a timer over 7 s early

A model that tested release 0.3 set a leader's clock 4.5 s slow while a timer of 15 s was set, and then 4.5 s fast. The timer fired before 8 s.

Setting a timer and firing it each allowed 5 s of error, and one machine could use both. A leader now holds a timer back for as long as its own time is ahead of every
worker's on another machine. Halving the tolerance was rejected, as it would put machines out of service that the manual allows. Waiting for the workers' sealed readings to pass the due time
was rejected, as those may be 4 s old.

It delays a timer by about the time that a pong takes to arrive. Replicas still check only the 5 s.

Tests: `a_timer_that_is_due_only_by_a_fast_clock_waits` in `crates/keeper/src/leader/background/timers.rs`, and `a_keeper_sees_how_far_its_clock_leads_even_within_the_tolerance` in
`crates/scheduler/src/tests/stalls.rs`.
