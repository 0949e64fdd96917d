# Where the manual promises less than Twinrun set out to

A model that had not written the code listed 27 places where the manual of release 0.3 promised less than "commit only what all copies did, pay nothing twice, and lose nothing confirmed".
A line in the manual is no fix, so each was looked at again. Each part is now *fixed*, *open* (the README's known issues list it), or *unavoidable* for the reason given.

| | The exception in 0.3 | Now |
| --- | --- | --- |
| 1, 2 | The latency target is missed, and the full scale is not measured | Open. |
| 3 | The same error on every copy commits, and seals can be forged | Unavoidable. Equal copies leave nothing to compare, and a node that holds the credentials could sign whatever replaced a seal. |
| 4 | The texts of `retry` and `bad_request` are not compared | Open. If they were, [a text that differs between machines](rejections.md#texts-that-are-not-compared) would turn a passing error into a final `diverged`. The kind of refusal is compared, and replicas check a 400. |
| 5 | Over HTTP one keeper is trusted, and lists carry no proof | [Fixed](../bugs/keepers/one-keepers-memory.md) for invocations, reads, recalls, cancellations, history, the feed and operators' commands. Open for lists. |
| 6 | Some serde losses pass the checks | Fixed by comparing values. Open for a conversion that merges variants. Unavoidable for a field that the program's own `Serialize` and `PartialEq` both leave out, as nothing else can see it. |
| 7 | `--machine` is trusted, and two founders on one machine serve | The second is [fixed](../bugs/keepers/two-replicas-on-one-machine.md) for founders, and open for a keeper that starts beside a peer or whose shard moves within its machine. The first is unavoidable, as a virtual machine cannot see its host. |
| 8 | Two bad keepers of a shard lose commits | Unavoidable. A reply that could outlast two lost disks would need all three, and then one pause would stop the shard. Two old disks are just what a sound past looked like, and only a power cut shows that a disk lied about a sync. |
| 9 | A rehearsal's disk can replace commits | Fixed for one disk. Two disks are the case above. Open for a rehearsal that is still running. |
| 10 | A shard with two voters stops at one more loss, and so can a keeper that misjudges logs | Open, with [no safe fix known](../bugs/keepers/stops-that-remain.md). |
| 11 | A restore or a forced recovery drops commits, and reuses their versions | Unavoidable, as no copy of them is left, nor of how many there were. The operator must accept the loss, and cursors past it expire. Open for slots that become unavailable. |
| 12 | After a restore, an effect from after the cut is sent again | Unavoidable, since only the service knows of it. Services stay paused until an operator has compared. Open for a retry that takes another branch. |
| 13 | An effect is resent if that is declared safe, and a keeper that is cut off goes by an old policy | The second is [fixed](../bugs/interfaces/stale-policy.md): a change is confirmed only once every shard has logged it. The first is what the operator or the handler asks for. A service of the user's own is code that the runtime cannot see into. |
| 14 | Clusters of 0.1 and 0.2 have no salt | [Open](../bugs/effects/shared-effect-keys.md). |
| 15 | A lost answer leaves an effect `unknown`, and a refunded one can be paid unnoticed | The first is unavoidable: a lost request and a lost answer look the same. The second is [fixed](../bugs/effects/paid-after-refund.md) until the operator closes the effect, and open after that. |
| 16 | One worker sends an effect and first holds its answer | Unavoidable. A request that is sent once has one socket. It carries the copies' digest for the service to check. |
| 17 | A diverged handler's inline effect stands, and a settled orphan can free its entity unrepaired | The first is unavoidable, as the service has acted. The second is fixed: a performed one waits for its repair or for `--close`. |
| 18 | A retry may reuse machines, and a diverged send is retried without end | The first is [fixed](../bugs/workers/retries-on-the-same-machines.md), at the cost of a 503 while no fresh crew is up. The second is unavoidable without dropping a committed send, so it is listed, and an operator can bounce or discard it. |
| 19 | There are no transactions across entities | Not an exception, as order is promised for each entity. Sends run exactly once, and a 200 proves that they have. |
| 20 | Handlers can read clocks and files, and act through `main`'s threads | Reading makes copies diverge or agree, and neither commits a wrong result. Acting is open. Confinement needs Linux, as the product does. |
| 21 | The leader draws the clock and the seed | Unavoidable. One machine must read each, and any seed is a right one. Two machines' clocks can be compared only within their skew. |
| 22, 23 | A lookup is asked again, and goes out before other copies have checked it | As designed: the first copy performs a read, and the others must then make the same call. A retry must not reuse what a diverged attempt read. |
| 24 | A rarely nondeterministic handler can get a sound machine struck | Unavoidable. One differing run that no replay repeats looks just like a rare fault. Nothing wrong commits. |
| 25 | Quarantine may take three strikes, and stops at a fifth of the machines | Unavoidable for the same reason: without those bounds, such a handler could quarantine the cluster. A machine whose fault repeats is quarantined at once. |
| 26 | Spares are bounded, a hung handler holds its entity, and a deadly request kills again under each leader | The last is [fixed](../bugs/workers/poison-kills-again.md) once the request is withheld. Until then a new leader counts its probes afresh. Unbounded spares would be a retry storm, and one order for an entity means that later handlers wait. |
| 27 | Timers must fit in memory, and IDs grow for ever | Open. The second follows from the promise that keys and commits are kept. `rows_of_the_book_leave_memory_once_they_are_saved` and `the_store_of_one_account_stops_growing` are expected to fail. |
