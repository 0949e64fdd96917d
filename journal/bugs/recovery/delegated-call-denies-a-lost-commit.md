# A delegated call was said to have failed, or to be cancelled, although it had committed

The simulator's rule that every key gets a true answer found two such endings after a forced recovery.

**Its host had lost it.** The key ended as `handler_failed`, and only the message said that it may have committed. The judge was at first taught that message, which a reviewer (a model) refused.
The key now ends as any that may have run does, with `key_expired`, and a line lists it for the operator.

**The surviving log had it under way.** A cut-off leader had delegated the call, and the next leader had run it in commits that were then lost. After the recovery its caller cancelled it, the host withdrew it,
and it ended as cancelled. That ending asked whether an undated key was in doubt, but not whether the recovery had expired a dated one. It now asks both. Seed 71 showed it.

**Its host ran it again.** A restore had the call under way, and its host ran it on other state and declined it. That was the commonest failure of the simulator, at about one seed in 1,000.
In another seed an undated key was cancelled before its shard had logged the doubt.

## One rule for all of them

The first two cures each named one ending. Now a restore and a recovery note the key of every delegated call as lost.
Such a key ends with a commit. Any other word from its host ends it as one that the host has lost: it is expired, and a line lists it.

| Option | Against |
| --- | --- |
| Ask at the ending whether the key is in doubt | The doubt can be logged after the ending, or be lifted before it. |
| Note the keys when the restored shard's first leader ends the lost time | That waits for two workers' clocks, and the host may have answered by then. So a restore's own entries note them. |
| Note suspended calls too | It was tried. Such a call already ends by naming its effects as orphans, and its caller lost those keys. |
| Give up such calls at the loss | Their parts at other entities would be left half done. |

The cost is that a caller gets 410 for a call that was truly declined both times.
