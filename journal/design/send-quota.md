# One quota for stored sends

**The problem.** A handler that makes two sends for each that it gets fills the memory of three keepers. Release 0.6 tried to recognise one: a brake judged each 50 ms of a shard's
sends, and a second part followed which handler led to which. That was about 900 lines with their tests, and every replica hashed two names for each relayed send. It
[missed cycles](../bugs/sends/multiplying-sends-fill-the-memory.md) across shards, [through two effects](../bugs/sends/sends-double-by-calls-and-outcomes.md) and through timers
that were not yet due. It [slowed sound batches](../bugs/sends/brake-holds-up-timers.md), and each new leader let more through.

## The rule

A turn that stores more than it ends does not commit while one of those that it adds to is full. A call then gets 429, and a send keeps its place and runs again when there is room.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What has a quota? | Each handler that sends are for, each service and each receiving shard, in each shard | The whole shard | One wrong handler would get every transfer refused. And a batch of timers that each pay twice would fill it, and then wait for itself. |
| Who counts? | The leader, from the book's rows: one pass, and then each change behind it | A row for each handler | That would add a write to every payment, and need a migration and a rule for splits. The count may refuse work, but never voids an item. |
| Who waits first? | Background sends at half the quota, calls at all of it, and bounces and outcomes at twice | One mark | A payroll keeps its receiver at the mark, so every transfer would get 429 meanwhile. With no mark for outcomes, one that issues two effects for itself is never stopped. |
| How does the bound cross shards? | A shard tells the others of its heaps that have a quarter of the quota | Refusing batches | Two full shards would wait for each other, and one handler would block a stream with its loans and receipts. |
| How are bytes counted? | In steps of 512 | Exactly | A send that leads to a slightly larger one would count as growth, and a request and its answer could wait for each other. |
| Does a cancellation count as freeing? | No | Yes | The leader cannot tell from an outcome whether that timer exists. |
| Do a call's effects count? | They are stored, but refuse no call | 429 | An outage of a few minutes would refuse payouts that the keepers have room for. `--memory-mb` bounds those. |
| How many waiting sends are woken? | As many as there is room for, every 20 ms | All | A batch would run whole, for nothing, whenever one send had ended. |

A turn after an inline effect is never held, and the parts of a decided call are no turns. While a keeper lacks memory the quota drops so that the largest heap is full, to a sixteenth
at the least. Timers that are due then stay on the disk for as long as a handler is full.

## What the simulator found

| Fault | Fix |
| --- | --- |
| A handler that doubled through an atomic call on three shards grew by 330 sends a second. A full shard told only those that had sent to it, and the shard that decided the call never had. | It tells all. |
| With a quota of 16 sends, 2 of the first 300 seeds did not finish. In both, `forward` had filled the quota. | It was taken for a tree that branches, which `forward` never does, and the simulated operator raised the quota before every audit. That hid the two deadlocks below. Reading those seeds led to the next two rows. |
| A send that moved on to its own handler in another shard, and also paid, counted as adding to that handler. Two full shards would wait for each other. | A handler's heaps hold up its own turn only if that makes more for it than it ends. |
| An outcome waited behind its entity's held sends to itself. | Bounces and outcomes pass those, as they have no order to keep. |
| Once outcomes could pass, a handler that issued two effects whose outcomes sent to it again grew for ever. Its own turns added only to the service, which drained, and the outcomes' turns stored no more than they ended. The blocked outcomes had stopped it by chance. | A turn that only passes its work on waits too, at twice the quota. |

## Two deadlocks with no cycle

**A held send kept its own heap full.** An independent tester (a model) found it. One entity sends another an `a` and then many `b`s, and `a` sends two `b`s. Once the `b`s fill
their heap, `a` waits for them, and they wait behind `a`. Two such routes can also block each other. Three directed cases stopped before the fix, and run whole with it.

When a heap has made no room for 200 ms, the leader searches behind the sends that wait for it. If one holds up sends of another handler whose heap is full, its route may fill twice
the quota, for as long as that heap stays full. Only the first option was built.

| Option | Verdict |
| --- | --- |
| Such a route may fill twice the quota | Chosen. The bound needs no memory of the past, so a new leader lets no more through. Two handlers that double on one route now stop after 4,855 executions and not 1,237, with a quota of 512 sends. |
| Never hold a send on a heap that has sends behind it | A cycle on one route always has such sends, so it would never stop. It also misses two routes that block each other. |
| The same, unless the handlers were seen to form a cycle | It would cure every finite case without one. But each new leader would let a lap through, and each missed edge would be unbounded, as with the brake. |
| Let later sends pass the held one | It breaks the promised order. |

**Settled effects filled their service's heap.** The row of an effect that an operator has settled stays, and it was counted, so the heap never drained. With the simulated
operator's raise taken out, 8 of 60 seeds with a quota of 16 sends did not finish. Settled rows no longer count.

## Two turns that waited for what they had brought along

**An atomic call was refused for its own loans.** Seed 131 looked like a third deadlock, as its log fell silent, and the fix above was blamed. But no send was held. One call
got 429 at each try, in an idle cluster. Its loans travel in the shard's stream to itself, whose rows stay for 50 to 100 ms, so they had filled that heap whenever its turn was judged.
A call may borrow 2 MiB, so any smaller quota could do this. Loans and delegations no longer count in that stream.

| Option | Verdict |
| --- | --- |
| Leave them out of a shard's stream to itself | Chosen. No other stream can hold a turn's own loans and also be one that the turn adds to. The leader now reads the sends of those batches twice more. |
| Leave them out of every stream | It is the simpler rule, but would read every payment's send twice more. |
| Subtract the turn's loans | It would have to guess which of their rows are still there. |
| Never hold a turn that has loans on a shard's heap | A loan that is kept for many turns would leave the stream with no bound. |

**An outcome waited for its own effect.** An effect counts until its outcome commits, and no call is refused for its effects. So an outage could gather over twice the quota. If each
outcome then issued another effect to that service, all were held and the heap never drained. Seed 40000344 showed it. The rule for a send's own handler now covers all that a turn
ends: a heap holds up a turn only if that makes more for its addressee than it ends.

Not counting answered effects was the other option. A handler that doubles by way of outcomes would then gather them without bound.

**A hold hides payouts behind the quota.** In seed 1022 the operator waited for every send to run before resuming the bank, and one waited for the paused bank's heap. That is the
quota's job, and the status names it. The steps of a hold now say to raise the quota then, and the simulated operator does.

## What is left

- A tree of sends that branches within one handler stops at half the quota even if it would end. Raising the quota lets it go on.
- So can a batch of over twice the quota whose work comes back to its own handler, or grows on its way back to its own service.
- So does a route whose sends put over twice the quota behind themselves, as no order of running them stores less.
- A handler that sets distant timers without end fills the disk and not the memory, so nothing stops it but the alert on disks.
- A heap can pass its mark by the turns of one round trip, and by 50 ms of them in other shards.
- The cost to the main job was not measured. A leader decodes the head of each batch twice more, and no replica counts offspring.
