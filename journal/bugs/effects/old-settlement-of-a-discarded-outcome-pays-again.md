# A discarded outcome handler that release 0.4 or 0.5 had queued again paid twice after the upgrade

**Found by** an independent tester (a model), on real processes.

**How it showed.** Under 0.5 an operator discarded an outcome handler, paused it, and settled its effect. After the upgrade the handler was resumed, and its inline payout reached the bank again under a new key.

**Cause.** [The first fix](settling-a-discarded-outcome-pays-again.md) only kept new calls from being posted, and knew an old discard only while its effect was unsettled.

**Fix.** An old discard is also known while its settlement is untold. A turn of a discarded effect's outcome handler that would commit or suspend ends its send with neither, and the effect is listed as a conflict.
That also covers a queued answer to another attempt. A call that the old release had already suspended runs to its end as a rerun. Its inline effect is not claimed, and none of its later effects is sent.

**Cost.** Each turn of an outcome handler reads its effect's row twice more, and each claim of an inline effect reads its entity's hold.

**Tests.** `a_discarded_outcome_handler_that_an_earlier_release_queued_again_pays_nothing` and the one before it, in `crates/shard/src/tests/restores.rs`.
