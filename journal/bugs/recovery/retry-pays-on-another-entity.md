# After a restore from the archive, a retry paid again on another entity or through another service

**Found by** an independent tester (a model), with one restore and no fault.

**How it showed.** A call paid through a send to an entity that it numbered from its state. After `--until`, the state was another, so the caller's retry chose another entity, and the bank paid twice with nothing listed.
A handler that chose one of two banks did the same.

**Cause.** The guard against a repeat was stored at the later effect's own entity, and for its own service.

**Fix.** The restore also marks the client's key at the entity that the client called. That call then runs as a rerun, whose mark passes to all its sends, timers, callees and effects.
A send or a timer of the cut can go another way too. So if any later effect is listed, the cut's open work runs as after a restore from a backup.

A second tester found that a call which a busy callee hosts lost the mark on its way back, so that the caller's own sends paid again. So did such a call that a backup held in its host's queue. The step that ends it now carries the mark.

**Cost.** In a restored cluster, each call reads one more row. A listed call's effects that were never sent are `unknown` too, and so are those of the cut's sends and due timers, for every service.

**Tests.** `the_end_of_a_delegated_rerun_brings_its_mark_back_to_the_caller`, `a_later_payout_is_not_sent_again_when_its_calls_repeat_makes_it_on_another_entity` and `the_repeat_of_a_call_that_led_to_a_later_effect_pays_on_no_entity`.
