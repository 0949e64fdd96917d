# Tests on real processes could fail on a busy host

**Found by** an independent reviewer (a model), by reading. Four tests of `handlers` had also failed once, when 22 clusters ran together.

**Cause.** The dashboard's tests ignored a refused order or cancellation, and drew a lookup before its credit was sure to be there. `force_a_recovery` went on before the search had ended.
A test of `recover` let a shard elect its survivor unasked. Another started workers before the shards had leaders, and one read once by a view that could be stale.

**Fix.** Each waits for its premise. `handlers` and `deployment` take turns, as `api` and `backup` do, and `by_chance` gives up after ten minutes. The two suites take longer for it.

**Left as it is.** `restarts_activate_no_earlier_schema_while_a_call_may_store_the_later_one` needs one of two idle workers to answer for its catalog.
The check cannot wait for them instead: a worker may not ask who is up, and after a full stop none would ever answer.

**Tests.** Those tests themselves. None of the races that were found by reading was seen to happen.
