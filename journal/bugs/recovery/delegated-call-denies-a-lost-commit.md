# A delegated call was said to have failed, or to be cancelled, although it had committed

The simulator's rule that every key gets a true answer found two such endings after a forced recovery.

**Its host had lost it.** The key ended as `handler_failed`, and only the message said that it may have committed. The judge was at first taught that message, which a reviewer (a model) refused.
The key now ends as any that may have run does, with `key_expired`, and a line lists it for the operator.

**The surviving log had it under way.** A cut-off leader had delegated the call, and the next leader had run it in commits that were then lost. After the recovery its caller cancelled it, the host withdrew it,
and it ended as cancelled. That ending asked whether an undated key was in doubt, but not whether the recovery had expired a dated one. It now asks both. Seed 71 showed it.

## What is left

Two more endings showed in a sweep of commit `16388079`, and have no test. In seed 4002403 a restore had the call under way, and its host ran it again on other state and declined it.
In seed 4002280 an undated key was cancelled before its shard had logged the doubt. One rule should end both: a recovery and a restore note the key of every delegation as lost, and such a key then ends with a commit or as expired. It has not been tried.
