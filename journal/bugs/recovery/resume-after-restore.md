# Resuming a service after a restore withdrew the payouts that had waited

A model that tested release 0.3 restored a cluster, made 200 inline payouts, and resumed the bank 35 s later. The manual says that they are then sent, but they timed out.

An inline effect's timeout was suspended during a restore's pause, but still counted from when it was issued. So it was overdue at the moment of the resumption.

The timeout now counts from when the leader last saw that pause, and all 200 are paid. That time is not logged. A leader that takes office just after the resumption withdraws
what is still unsent, which is safe: the caller gets 503 and its key stays unused. Logging it would take a write to every waiting effect's row.

Test: `an_inline_effect_that_a_restore_held_gets_a_whole_timeout_after_the_resumption` in `crates/keeper/src/leader/effects/tests.rs`.
