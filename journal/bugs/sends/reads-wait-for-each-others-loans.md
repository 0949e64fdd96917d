# Reads of several entities can wait for each other's loans

**Found by** a developer (a model), whose change gave the simulator other dice.

**How it showed.** On seed 273 of `reads_in_any_order_have_every_fee_while_fees_never_stop`, a read waited 0.3 s for postings, and three of six were late. No answer was wrong.

**Likely cause.** A shard's reads share their loans. One lets go of a receiver so that its postings can commit. A second keeps that loan, while it waits for the next loan of an entity that the first has.
Both wait until the second's patience ends.

**Fix.** None yet. A read that waits for a next loan should have no right to keep a recalled one, in `Need::may_keep_for`.
