# A handler's clock was 20 s old, and its timer fired at once

A model that tested the system showed this in two ways, with every machine's clock right.

**Behind a queue.** All the steps of a run share the dispatch's clock reading, and a run was bounded only in steps and bytes. A copy now starts no further step, and no
chained run, once it has had the dispatch for 2 s or the reading is over 5 s from its own clock. Copies may stop at different steps, and the keeper takes the shortest report.
Bounding a run by its estimated cost was rejected, as a handler's first slow run has no estimate. A run's first step always starts: its reading was checked on arrival, and dropping
it could starve an overloaded pool.

**After an inline effect.** The answer on the tape was dated by the last witnessed time of its effect, and the handler's clock stayed there however late it was resumed.
Each dispatch now dates that answer with its own reading, which every copy checks. From protocol 6 on, the input seal leaves that one date out. Dating the answer when it is logged
was rejected, as it misses any wait for a leader or for workers.

It costs a clock reading between two steps of a run, and one more dispatch for each 2 s of work on one entity.

Tests: `a_run_stops_before_its_clock_reading_is_stale` and `a_resumed_handler_is_given_the_time_of_its_dispatch` in `testing/handlers/tests/engine.rs`.
