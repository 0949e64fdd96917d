# A discarded send went on holding up its sender's later sends

Two models that tested this release paused a handler, discarded the one send that waited for it, and saw the sender's later sends to that entity wait for good.

The queue remembered which senders had a paused send, and forgot that only when the set of paused handlers changed. An operator's order now has that entity's paused sends looked at again.

Each order costs one pass over the entity's waiting sends.

Test: the `pause` and `discard` cases of `runs_are_logged_in_order_once_confirmed_and_void_steps_run_again`.
