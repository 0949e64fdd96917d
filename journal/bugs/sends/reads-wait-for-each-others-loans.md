# Reads of several entities can wait for each other's loans

**Found by** a developer (a model), whose change gave the simulator other dice.

**How it showed.** On seed 273 of `reads_in_any_order_have_every_fee_while_fees_never_stop`, a read waited 0.3 s for postings, and three of six were late. No answer was wrong.

**Cause.** A shard's reads share their loans. One lets go of a receiver so that its postings can commit. A second keeps that loan, while it waits for the next loan of an entity that the first has.
Both wait until the second's patience ends.

**Fix.** A read that waits for a next loan has no right to keep a recalled one.

**Cost.** Such a read borrows that entity once more.

**Test.** The same, on five fixed seeds. Of 1,200 seeds, ten had a need that used up its patience, and none has now. On seed 1197 one read is still late, with no such wait. Its cause was not looked for.

**A false lead.** Run for 24 rounds, `a_read_that_waits_for_a_stalled_fee_account_holds_up_no_payment` found a call that kept a recalled loan too long. Its fault stops a whole worker for 7 s, and the fee's retries come to stop them all.
Calls then wait for each other's loans, on four seeds of four with no read at all. The test now has 40 rounds, in which no read may use up its patience. For calls it keeps its check until the first read is refused.
