# `recover` took the halves of two equal calls of release 0.5 for one whole call

**Found by** reading the code, after [calls got IDs](recover-misses-equal-half-done-calls.md).

**How it showed.** Two equal sends of one key each start a call of two parts, and one entry decides both. If each keeps one part, the search counted two parts of one call, and listed nothing.

**Cause.** Calls of release 0.5 have no ID, so their parts were only counted.

**Fix.** Each call has exactly one part on its caller, and one entry commits all of those. So they give the number of calls, and the other parts must match it. One line names the parts of all, and says so.

**Cost.** The search holds the parts of all such calls since the loss until it ends.

**Test.** `the_halves_of_two_equal_calls_without_ids_are_not_taken_for_one_call`.
