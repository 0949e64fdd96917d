# After a lost split, an old loan made a sound leader log a void item

**Found by** the simulator: seed 881000535 of `--lost-split --purses`, at `19d22550`.

**How it showed.** A read of several entities was void, as one of them was not borrowed, and the leader handed over as if it were faulty. No answer was wrong.

**Cause.** The host had borrowed the entity from a split's child. The recovered parent then delivered a loan that it had made to an earlier leader.
That took over the row, and was returned at once. The leader still counted on the child's loan.

**Fix.** Returning such a loan also ends the one that was here, so whoever needs the entity asks again.

**Cost.** None. A run that is under way on the replaced loan is still void when it is logged, and is then made again.

**Test.** `a_loan_to_an_earlier_leader_ends_the_one_whose_row_it_takes`.
