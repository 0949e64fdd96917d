# A restore listed a payout that its books had, if a successor had withheld its repeat

**Found by** an independent tester (a model).

**How it showed.** A cluster was restored from a backup. A caller repeated a payout there, which the operator withheld and settled as performed. The operator then went back to the first cluster's archive, which had that payout.
The restore said that its books lacked it, and the manual's next step debited the account again.

**Cause.** A cut has no row for an effect that has ended, and only rows were compared.

**Tried.** Such an effect was left out if the restored cut had its client's call as committed. A second tester broke that: the first cluster's payout had been refused and refunded, the operator had paid it by hand in the successor,
and the restore then listed nothing. It also missed the repeats of timers and sends, which have no client's key.

**Fix.** "Settled as performed" can mean that the operator found it paid, or paid it by hand, and no log tells those apart. So the effect is listed, and both the command and the conflict now say that the books or another conflict may have it.

**Cost.** The operator must look each such effect up. The report has a new field, `may_be_booked`.

**Test.** `a_repeat_that_a_successor_withheld_is_listed_as_one_that_the_books_may_have`.
That it is listed at all stays open: `known_issue_a_restore_does_not_list_the_withheld_repeat_of_a_payout_that_it_has` is expected to fail.
