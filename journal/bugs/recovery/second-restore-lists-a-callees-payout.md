# A second restore listed callees' payouts that the books had

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster was restored to a cut with parts of atomic calls on their way, and sent nothing. The operator went back to the first timeline's last cut.
That restore listed the parts' payouts as missing from the books, which would lead to a second debit.

**Cause.** A successor's stopped row counts as a later effect if it was issued after the restored timeline's end. The rows of those parts got the time at which the successor stored them.

**Fix.** `DecidedEffect` carries the time of its call, and the row gets that.

**Test.** `successors::a_callees_payout_that_a_successor_was_handed_in_a_part_is_not_listed`, in the `backup` tests.

**Cost.** One more field in a row and a log item that no release has stored.
