# A restore listed a payout that its books had, if a successor had withheld its repeat

**Found by** an independent tester (a model).

**How it showed.** A cluster was restored from a backup. A caller repeated a payout there, which the operator withheld and settled as performed. The operator then went back to the first cluster's archive, which had that payout.
The restore said that its books lacked it, and the manual's next step debited the account again.

**Cause.** A cut has no row for an effect that has ended, and only rows were compared.

**Fix.** An effect that a successor stopped, and never claimed, is left out if the restored cut has its client's call as committed.

**What is left.** A repeat by a timer or a send has no client's key, and a new effect key. If the operator settled it as performed, that may mean that the first cluster had paid it, or that it was paid by hand.
No log tells those apart. It is listed, since to leave out a payment by hand would send the money again. The manual has the operator look at the entity's history first.

**Cost.** One read of a key for each such effect.

**Tests.** `a_repeat_that_a_successor_withheld_is_listed_only_if_the_books_lack_its_call`. What is left fails `known_issue_a_timers_repeat_that_a_successor_withheld_is_not_listed`.
