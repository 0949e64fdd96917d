# A refunded payout hid another timeline's payout under the same key

**Found by** an independent tester (a model), on real processes.

**How it showed.** An operator settled a payout as not performed. An earlier backup was restored, the caller repeated its key, and that cluster paid.
A restore of the first timeline then listed nothing, so the payout was both paid and refunded.

**Cause.** Any row of the restored cut stood for every later claim with its key and request. But a row that is settled as not performed is in no list.

**Fix.** Such a row now stands only for itself: a row with the same time of issue and no later claim. The same holds while a handler's settlement as not performed is deferred.

**Test.** `successors::a_payout_that_the_cut_has_refunded_is_listed_if_a_successor_sent_it`, in the `backup` tests.

**Cost.** The conflict has a derived key, as the settled row keeps its own. Its detail names the key that the service has.
