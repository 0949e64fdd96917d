# A sound call that was cancelled late ended as `handler_failed`

**Found by** an independent tester (a model), by reading.

**How it showed.** A cancellation reached a call that ran at a busy entity, or that waited for an inline effect. The call was then withdrawn with nothing written or sent, and its key ended as `handler_failed`, which means a panic, a crash or a limit.
The deletion of the caller's entity is one cause of such a withdrawal. With no cancellation, that call got 503 in place of `entity_deleted`.

**Cause.** Such a cancellation was answered `"cancelled": false` before the call had ended. To keep that word, the shard had to give the key some other ending.

**Fix.** A cancellation of a call that is under way gets 503, so every `cancelled` that is given is final. If the call is withdrawn, it ends as cancelled.
A call that its host withdraws is refused as `entity_deleted` if its own entity is deleted. Entries of release 0.5 are applied as before.

The simulator and the chaos test excused this failure, and no longer excuse any. They now allow a call that was under way to end as cancelled, but only an atomic payment, or an inline payout after its whole timeout.

Keeping `"cancelled": false` and adding an ending was the other option. It would have told a caller that a payment which never ran could not be cancelled.

**Cost.** `cancel` waits for such a call to end, or gives `Unavailable`, where it gave "too late" at once.

**Tests.** `a_delegated_invocation_can_be_ended_only_by_its_host` and the test after it in `crates/shard/src/atomic/tests.rs`, `a_key_is_cancelled_for_good_or_else_its_outcome_is_given` in `crates/twinrun/tests/api/cancel.rs`,
and `a_payout_that_is_cancelled_late_and_never_sent_ends_as_cancelled` in the simulator.
