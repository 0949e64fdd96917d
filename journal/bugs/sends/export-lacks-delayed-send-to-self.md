# An export of types lacks a delayed send whose receiver is its sender

**Found by** an independent tester (a model).

**How it showed.** A handler debits now, and credits a named entity later. If that is its own entity, and the send has no bounce handler, the trial balance is short until the send is due.

**Cause.** Such a send is stored exactly as a timer of `send_after` is, and an export of types leaves timers out.

**Fix.** The export lists every delayed send that is not cancelled, whoever receives it. A mark in the row was not built, as it would not help stored rows, and `send_after` can carry money too.

**Cost.** Exports are longer by the timers. A reader that adds up all sends now meets a timer from when it is set, and not only from when it is due, so it must pick them by handler.

**Test.** `an_export_of_types_has_a_delayed_send_whose_receiver_is_its_sender`.
