# Shared data

**The problem.** A payment reads a table of rates and its merchant's status. The only way was `cx.call`, which commits on the entity that it reads. In a product that a model built as a new user would,
one real change left the rates at version 40,726, and reading them halved the rate of conversions. A purchase borrowed its merchant only to learn that it was open, and cost 558,000 instructions against 255,000 for an unsound stand-in.

The promise had five parts, which [Guarantees](../../docs/guarantees.md#shared-data) states. The hard ones were these:

- An entity's handlers must never see a version go back, although a loan runs them on another shard.
- The 200 of a call must wait for a write that its send made, or its callee, or the host to which it was delegated.
- A worker must know that a key has no entity, with no round trip.
- A type may have entities already when a build declares it shared.

## How copies spread

| Option | Verdict |
| --- | --- |
| The command that writes logs it in every shard, as with policies | No. Handlers write, and a send has no command behind it. |
| The owner tells every shard | No. An entity that has read version 6 is lent to a shard that still has 5. |
| The same, and each loan names the versions that its shard has. The host waits for them. | No. A payment then waits for an owner that went down half way. |
| The same, and news goes ahead of a loan on streams that have not had it | Not now. It needs a second message that says when news is everywhere, and saves nothing in a cluster that makes atomic calls. |
| The owner sends the state, and activates it once all have it | No. It needs two versions in each shard, and still a rule for loans. |
| **Whoever logs a later copy tells everyone, in the same entry** | **Chosen.** |

With that rule a loan, a delegation's end and a split's handover all travel behind the news that their sender had, on streams that are ordered already. A host can make the copy of an entity that it has borrowed, so a call needs no extra step.
News also survives the loss of its first sender. The price is a message for each pair of shards: 240 for 16 shards, and 9,900 for 100. The fourth option is the way on if large clusters find that too dear.

**Waiting.** A conclusion already lists the stream positions of its sends, and a receipt already covers a control message. So a write's conclusion lists one position on each stream that still has news on it, and first answers and repeats wait with no new code in the leader or the clients.
A direct send ends as usual, but is left out of its receipts until then. A commit that changes nothing waits in the same way, or the second of two equal writes would be answered before the first had spread.
The positions are fresh ones. A receiver hands the receipt for a position to one caller, so a second caller that named the same one would have hung.

## What a crew is given

| Option | Verdict |
| --- | --- |
| States on the tape, as with loans | No. The key is known only to the handler, so most reads would cost a round trip. |
| Each outcome lists what it read, and is void if that has changed | No. A handler that takes longer than the time between two changes would never commit. |
| **A dispatch names the whole table by a digest** | **Chosen.** |

Keepers push each table to a worker as changes to the last. The worker adds up the digest for itself, and each copy attests it as part of its input. The empty table has the digest 0 and adds nothing, so a cluster with no shared data attests what it did before.
Replicas accept their present table, and a replaced one only for attempts that began before the leader logged the change. A run that has waited in the scheduler past a change is run again.
Before an inline effect, the states that were read go on the tape. Each thread keeps the decoded states, as parsing a table of rates would cost more than the payment.

## Losses

After a restore or a forced recovery the shard's handlers get the empty table. It knows no type, so readers wait in their places, and all other work goes on. To hold all work would have made every cluster wait for a feature that it may not use.
The shard asks all others for their copies twice. The first round brings it the latest copies, even those of lost commits, and it passes them on. An owner that hears of a copy which is not its state makes a later one, and the second round comes behind those corrections.
Copies are ordered by a stamp and not by the version, as a version can go back. An ordinary split needs no comparison, as the child's rows are right when it adopts its slots.

## Declaring a type

A mark on each commit of a shared type would have been simplest. But readers would then see the default state of every entity that an earlier build wrote, and a build that is rolled back would write without spreading.
So sharing is a fact of the cluster. The first handler that needs the type has it declared, each leader copies the entities that it has, and handlers wait until every slot is covered. A type that is too large by then is refused for good, as its commits would otherwise flood the streams.

## What the simulator found

- **A lent entity was not copied when its type was declared.** The leader waited only for the loans that its search had seen, and a later loan made the replicas skip the entity. Such first copies now have the lowest stamp, and so can be made during a loan.
- **A second deletion was answered before the first had spread.** Under a new key it finds nothing to delete, and succeeds with no commit. It now waits as a commit that changes nothing does.

Ten bugs are planted as `shared-*`. Random seeds catch seven of them within 14 seeds. The other three have staged cases: a shard that passes no news on, a delegated write that is not awaited, and a read that is not kept across an inline effect.
Random seeds did not find the delegated write in 150 s, and were not tried on the other two.

## Cost

These are callgrind's totals for 60 ticks of `twinrun-cost`, with its own driver, from one run each. The builds are the commit that added shared data to the runtime, with the ledger's `checkout`, and its parent.

| Mix | Before | After |
| --- | --- | --- |
| `halvard` | 1,219 million | 1,229 million, or 0.8% more |
| `atomic`, 6,000 purchases | | 3,427 million |
| `atomic-shared`, 6,000 checkouts | | 1,588 million |

On real processes, a development build passed the audit of `atomic-shared` at 3,000 a second. Its peak rate has not been measured.
