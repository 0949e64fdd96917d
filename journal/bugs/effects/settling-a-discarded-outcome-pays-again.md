# Settling an effect whose outcome handler was discarded repeated that handler's payout

**Found by** an independent tester (a model), on real processes.

**How it showed.** The bank refused a payout. Its outcome handler paid over a second route with `effect_now`, declined, and was parked for good. The operator followed the runbook:
`sends discard`, and then `effects settle`. The bank paid 1,400 for one call of 700, under two keys, so deduplication did not help.

**Cause.** A discard put the effect back to unknown, and its settlement posted a new send to the handler. An effect's key comes from its invocation's ID, which for a send is its position.
A webhook's settlement and the answer to another attempt ran the handler again in the same way, with no operator. The simulator had an excuse for the repeat.

**Fix.** A discarded handler never runs again. The row is marked, and its answers wait to be compared with its settlement. Once settled, it is listed as a conflict until an operator has
corrected the entity and closed it. A discard under 0.4 or 0.5 is recognised by the row's detail. The simulator's excuse is gone.

| Option | Result |
| --- | --- |
| Run the handler again under its first ID | Not built. The first run's inline effects are orphans, which their repairs have booked, so the second run would book them twice. It may also take another branch, and send another request under a used key. |
| Run it again, and withhold its effects | Not built, for the same double booking. |
| Settle with no handler, and list nothing | Not built. A refund that the entity is owed would be on no list. |
| Settle with no handler, and list the effect until it is closed | Chosen. |

**Cost.** The operator books that one outcome by hand. An effect's row has a new extra field, from protocol 8 on.

**Tests.** `crates/shard/src/effects/tests/discarded.rs`.
