# A recall said 404 for a lost call while `recover` searched

**Found by** an independent tester (a model), on real processes.

**How it showed.** A transfer's credit committed, and the payer's shard lost the debit. A caller who repeated its recall through the outage got 404. Seconds later `twinrun recover` listed the call, and the same recall got 503.

**Cause.** Until the search had ended, the leader put off the calls and cancellations of a key with no outcome, but not its recalls.

**Fix.** It puts those off too, unless the key has expired. A deletion with no key reads that answer as it reads "unused", and goes on to wait as a call.

**Test.** `a_recovered_shard_calls_no_key_unused_until_the_search_has_ended`.

**Cost.** A recovered shard answers no recall of an unused key until the search has ended.
