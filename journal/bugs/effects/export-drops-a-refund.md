# An export showed an effect as settled, and lacked the send that brings its refund

**Found by** an independent tester (a model), on real processes. It came with [an earlier fix](export-ignores-a-parts-settlement.md).

**How it showed.** Webhooks settled payouts as not performed, each by an atomic call to the payer. In 58 backups, 64 effects were `settled` with no refund in the payer's state and no `outcome` line. So a trial balance lacked that money.

**Cause.** The export applied a decided part's settlement to the effect's row, but left out the send to the outcome handler, which the shard posts in the same step.

**Fix.** The export lists that send, and counts it in its first line.

**Cost.** An export reads its backup twice if a decided part settles anything. The count that `backup` itself prints leaves such a send out, as it does not read the effects' rows.

**Test.** `an_effect_is_settled_once_a_part_that_settles_it_is_decided`.
