# A posting that failed after an inline effect was parked for ever

**Found by** independent testers (models), on real processes.

**How it showed.** A posting's handler made an inline effect and panicked, or `restore --copy` ended it there. Retry, bounce and discard were all refused.
Its payment got 202 and reads of both entities 503 for good, and exports counted the fee twice.

**Cause.** One rule refused to retry a send that may have had effects, and another told the operator to retry every posting.

**Fix.** A posting that can never run again can be discarded, as an outcome handler's call can. Forbidding inline effects in postings would break programs, and would free none that is parked already.

**Test.** `a_posting_can_be_discarded_only_once_it_can_never_run_again`.

**Cost.** The operator must see that the receiver's state has the posting before discarding it.
