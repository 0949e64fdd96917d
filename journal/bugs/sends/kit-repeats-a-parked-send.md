# The test kit ran a send again that a cluster parks for good

A model that tested release 0.3 had a send make an inline payout and then decline. After three calls of `advance` the kit had paid four times. A cluster pays once.

The kit offered every parked send again. It now keeps one that has had an inline effect parked, and still lists it. Dropping it from `parked()` was rejected, as a cluster lists it too.
Only the kit changes, so a cluster pays nothing for this.

Test: `a_send_that_has_had_an_inline_effect_stays_parked` in `testing/handlers/tests/context.rs`.
