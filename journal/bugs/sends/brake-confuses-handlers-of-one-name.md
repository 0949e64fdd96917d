# The brake took another type's handler of the same name for the sender's own

A model that tested [the fix for finite batches](brake-holds-up-timers.md) found it, with no fault. 100,000 timers of `till/charge` each sent twice to `firm/charge`, and at most 14,500 were paid in 32 s.

**Cause.** A send counted as going to the handler that made it if the two names were equal, whatever the entities' types.

**Fix.** The types are compared too.

**Cost.** Two types whose handlers of one name multiply by calling each other are slowed at 262,144 waiting sends, like any other two handlers.

**Test.** `a_batch_is_not_slowed_for_paying_another_types_handler_of_the_same_name` in `testing/sim/tests/cases/rooms.rs`.
