# A payout was paid and refunded, and never listed

A model that tested release 0.3 had a bank stall, settled the payout as not performed, and let the bank pay. If the sender had been told to stop 90 s before, or had
over 8,192 effects open, nobody heard the answer, and the effect stayed `settled`.

A crowded worker hung up to make room, and a settled row took no notice of losing its listener. The leader had also stopped watching the claim by then.

- A crowded worker goes on listening. The limit on open claims is now for each service, so that a stalled one leaves room for the others.
- A new stage, `Unheard`, is listed as a conflict. An effect enters it when an operator settles it as not performed and its sender is lost, or when an attempt ends with no answer after that settlement.
- The leader goes on watching the claims of such a row, and logs the loss of a worker that has ended or stopped answering.

A restore used to forget the claims that were open in its backup. It now keeps them as lost. Simulator seed 234 showed the need, once a sender's death was no excuse.

A model that tested this fix on real processes ended a settled payout's request with 504, 500, 202 or a damaged digest. Each was paid, refunded and unlisted, as only an
attempt with no answer counted. An answer that proves nothing now counts too. Test: `a_refund_is_listed_if_its_late_answer_proves_nothing`.

Never letting a stopping worker exit was rejected, as it does nothing for one that is killed. Listing every settlement as not performed was rejected too. When the service
itself ended the request before the operator looked, the operator has all the evidence that there will be, and a second look would be as open to doubt as the first.

It costs the operator a second look and a `--close` for each payout that is refunded after its worker died. A service that stalls holds its sockets for up to an hour.

Tests: the `lost`, `refunded` and `unheard` rows in `crates/shard/src/effects/tests/stages.rs`, and `a_leader_logs_what_each_row_needs_and_says_why_it_waits`.
