# A few silent workers kept a cancellation from being confirmed

**Found by** a model that tested the clients on real processes, with workers paused.

**How it showed.** With 6 of 12 workers paused, Python's `cancel` on an entity with no state ended as `Unavailable` after 20 s, although two crews served. Each read of an unwritten entity took a second.

**Cause.** The search for a build's types asked three workers at a time, always in one order, and gave each three 1.8 s. Its caller gave up sooner, and the next try began with the same workers.

**Fix.** It asks more workers every 50 ms while none has answered, as the search for a name already did. The two now share that code.

**The first fix slowed reads.** It waited those 50 ms even when every worker had refused at once. A second model showed that reads of unwritten entities then queued for a second each while the workers were dead, and sometimes long after.
A question now also starts as soon as an earlier one has ended (`neither_dead_workers_nor_silent_ones_hold_up_the_search` in the client).

**Cost.** More workers are asked if the first are slow.

**Test.** `a_name_and_a_type_are_checked_while_only_the_last_worker_answers` in `crates/twinrun/tests/api/mistakes.rs`.
