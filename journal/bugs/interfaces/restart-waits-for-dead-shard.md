# While one shard was down, a crashing call stopped the others for 90 s

A model that tested [the fix for undelivered claims](../effects/stopped-worker-leaves-claim.md) found it. With two of five keepers dead, one call overflowed its stack. The shards that still served then had no workers for 90.6 s, where release 0.3 took 1.4 s.

**Cause.** Before a restart, as before a stop, a worker waited up to 90 s for every shard to list its claims.

**Fix.** A restart waits 5 s for that, which outlasts an election. Open effects and unconfirmed reports hold it up as before.

Handing the destroyed tokens to the new process would need no wait at all. It was not tried: the new process would answer for another's tokens, and a mistake there pays twice.

**Cost.** A claim that is logged and undelivered becomes unknown if its shard is down for those 5 s, as it did in 0.3.

**What is left.** A stop still waits 90 s for a shard that is down or behind a broken link. It took the tester 11 s when all nodes were stopped at once.

Two more cures were weighed later, on reading, and neither was built. The new process could inherit the destroyed tokens under a seal, but a leader logs the loss of a replaced process before it has an answer, and a stop leaves no process to inherit them.
A keeper that stops could withdraw the claims that it has not delivered. But its followers may stop first, and a log without that withdrawal can then win the election.

**Tests.** `a_crashed_worker_restarts_while_a_shard_is_down` in `crates/twinrun/tests/worker`. Two expected failures beside it show the claims that become unknown.
