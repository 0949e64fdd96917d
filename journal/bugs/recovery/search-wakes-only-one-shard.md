# The search let only the first busy shard run the work that it held back

**Found by** reading the code.

**How it showed.** If shard 0 waited for a call that shard 1 held back until its slots were confirmed, `recover` failed after a minute, each time, and new keys waited.

**Cause.** `await_rest` confirmed the slots of the first shard that was not quiet, and of no other.

**Fix.** It confirms those of every such shard. That costs one log item for each, at each look.

**Test.** `a_shard_that_waits_for_a_later_one_does_not_keep_that_from_running`.
