# A payout that was never sent became unknown when its worker was stopped

`stopping_workers_leaves_no_payout_in_doubt` failed once on a busy host. A model that tested the system saw the same when two keepers were killed as a claim committed, and its worker then got SIGTERM.

**Cause.** A claim reaches its worker only once it is proven. A stopping worker waited a fixed second for claims on their way. If the shard stalled or lost its leader for longer, the claim named a process that had ended, and nobody could say that it was never sent.

**Fix.** After that second, the worker asks every shard which claims are open for its process, and hands back those that it has not seen. Each shard is asked twice. The first answer waits for the proof of all that was proposed before, and the second lists it.
The same holds before a restart, for [up to 5 s](../interfaces/restart-waits-for-dead-shard.md).

**What is left.** The worker waits for up to 90 s, and not at all once every keeper refuses connections. Otherwise stopping a whole cluster would hold up each worker for that long. A claim that is undelivered then still becomes unknown, as when a worker is killed.

**Cost.** Four questions to each shard at each stop or restart of a worker. While a shard is unavailable, or the worker is cut off, a stop takes 90 s.

**Tests.** `a_stopping_worker_hands_back_a_claim_that_was_logged_and_never_reached_it` forces the case on a real worker. `a_worker_that_stops_before_its_claim_is_proven_leaves_no_payout_in_doubt` forces it on a whole cluster.
Pausing two keepers under load did not show the bug in three runs, probably as a worker with a report to pass on stays anyway.
