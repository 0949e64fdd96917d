# An export of types lacks a delayed send whose receiver is its sender

**Found by** an independent tester (a model).

**How it showed.** A handler debits now, and credits a named entity later. If that is its own entity, and the send has no bounce handler, the trial balance is short until the send is due.

**Cause.** Such a send is stored exactly as a timer of `send_after` is, and an export of types leaves timers out.

**Open.** No fix was tried. One would mark the send in its commit and its row, which does not help those that are stored already.
`known_issue_an_export_of_types_has_a_delayed_send_whose_receiver_is_its_sender` shows it.
