# Atomic calls

The sections up to "The port" describe the first build, which is commit `8e97e64`. [The rate](atomic-rate.md) has what came after.

## The problem

A payment with a fee to a closed merchant refunded 97 and still took the fee of 3. Making it all-or-nothing took a hand-written two-phase commit of five
handlers, with no isolation. The aim was `cx.call`: strictly serializable, with every part checked by a full crew and by every replica, and with no cap from a fee
account that is in every payment. The targets were 60,000 payments a second with a Zipf merchant and one house account, and 20,000 with a hot payer, at a round trip of 3 ms.

## What was thought through and not built

The first plan was the textbook one. Each part is a send that a crew of its own shard runs and *prepares*, the caller is suspended like one with an inline effect, and its
commit is the decision. A prepared part holds its entity for five round trips, so the hot account would have to run later parts on prepared state. Counting the steps on paper showed three troubles.

- **A vote on prepared state cannot wait for its predecessor's decision.** Otherwise the chain advances by one payment a round trip. So one shard must decide all the payments that share the account, and the caller becomes one more prepared part.
  That came to 11 to 14 round trips.
- **Two hot entities order the same payments differently.** The house and the largest merchant hear from nine shards each. Every inversion is a cycle, so the parts need a sequencer or must run one after the other.
- **One decline undoes everything behind it.** At 60,000 a second and 25 ms, that is 1,500 payments, with their merchants' chains.

Letting the hottest part go last avoids its chain, but the caller has then gone on without that part's result. It works only for a callee whose result can be predicted, and not for one that returns a balance.

All three come from running each part where its entity lives. Workers keep no state, so nothing requires that.

## What was built: move the state, not the code

The called entities are lent to one host, and one crew runs the caller and its callees as one turn.

| In two-phase commit | Here |
| --- | --- |
| Prepare: run the part, lock, vote | Lend: lock, and send the state. No crew is needed. |
| Decide | The host's turn. |
| Undo | Return the loan. Nothing was computed, so nothing cascades and nothing can escape. |
| Nested calls, a second call to one entity, a caught decline | A list in the worker's memory. |

The price is one more run of the caller, to find out whom it calls, and that a callee cannot wait on the outside. Guesses, chained runs and held runs were not touched, as no run here depends on anything undecided.

Three choices kept the replicated part small. Steps of a loan are sends, so they are proven, ordered and taken once, and follow their entities through splits and backups.
Requests and recalls change no row, so they go straight between leaders and are repeated, which saves a round trip. And who waits for what is only in the leaders' memory.

## The two designs

Both use wound-wait, and in both a host's invocations share its loans.

1. **The caller is always the host.** It is commit `8042a59`.
2. **A busy callee hosts its callers.** It answers a request with an invitation, and the callers' shards delegate to it from then on.

`twinrun-sim --fees HOT --payments N`, seed 0: nine shards, a million payers, 10,000 Zipf merchants, a round trip of 3 ms and a sync of 0.3 ms. Time is virtual, so computing is free.

| Hot | Offered a second | 1: committed a second | 1: p50, p99 in ms | 2: committed a second | 2: p50, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| nothing | 20,000 | 20,052 | 20.0, 20.6 | 20,052 | 20.0, 20.6 |
| the payer, and the house | 20,000 | 20,062 | 21.5, 25.8 | 20,062 | 21.5, 25.8 |
| the house | 100 | 67 | 418, 731 | 106 | 30.0, 36.1 |
| the house | 20,000 | 32 | nearly all miss 2 s | 19,909 | 31.3, 34.4 |
| the house | 60,000 | not run | | 59,807 | 31.5, 34.8 |

The second won. It costs 3.5 more round trips, and only for calls to an entity that the first could not serve at all.

## What went wrong on the way

- **The first invitation won.** At a cold start the largest merchants invited as quickly as the house did, and then each had to borrow the house in turn. At 60,000 a second the p99 was 184 ms, and 1,387 payments
  were refused or late. Waiting 2 ms for the other invitations made that 34.8 ms and none. Real machines are not so punctual, so a shard now picks the callee that it calls most.
- **A lost wake-up.** An entity that was back and wanted by nobody could refuse a run just before its record was dropped. Two of the first 200 seeds found it.
- **Lost commits.** A repeat of a forgotten delegation could be in line when the old host ended it, which crashed the leader. Delegations whose messages were lost took a small shard's whole room. One seed in 1,500 found each.
- **An export showed half of a call,** as its parts were in flight. It now counts them as stored, and its cursor [passes over them](../bugs/history/feed-repeats-exported-parts.md).
- **Two faulty copies could agree** when a nested callee went wrong differently in each, as the digest missed it. Eleven of 33,600 seeds found it.
- **The checker wrongly demanded that parts' sends run in order.** A parked send gives up its place.

## The collapse on real machines

Virtual time hid it, as computing is free there. At `91dece9` a cluster committed 4,800 a second of 20,000 offered, and 976 of 60,000. Once the host fell behind, waiting made more work.

| Cause | Remedy |
| --- | --- |
| The host's backlog had no bound. | Each shard has a window for each host, of 4,096 divided by the shards. Callers get 429 once its queue has stood for 100 ms. |
| Those in line gave their loans back after 50 ms, and asked again. | One that has all its entities keeps them for its run, and newcomers wait for the next loan. Patience grows with the usual time of a loan. |
| Lesser hosts and busy callers borrowed the house. | A shard delegates to the callee that it calls most. |
| A repeated request caused a second loan. | Repeats are marked. |

Afterwards, on one shared machine at a load of 70 to 120 and with 200,000 accounts, it committed 11,878 and 15,196 a second of 20,000, and 14,544 of 60,000. The rest got 429.
Two runs at a load of about 120 gave only 2,900 a second, with waits of 8 to 9 s, and the cause was not found. A hot payer gave 8,700 to 14,000.

## The port

The first build was reverted, and main moved on by 355 commits. Merging it would have reused variant numbers and row prefixes, so it was ported by hand. These parts had to change.

| Problem | What was done | What was not |
| --- | --- | --- |
| A pause missed callees, and a delegated caller was checked under its host's type. | The paused handlers are on the tape, and the copies stop. | The leader could check the parts of the outcome. That misses a callee that declined, and voids the rest of a busy host's run each time. |
| The host chose the build, so a trial wrote entities outside its share. | A run is on trial only if all that it borrows is. | Choosing for each step would cut a busy host's runs at every change of build. |
| Results were read in a way that missed skipped fields. | The call has the callee's own value, and checks it like any stored one. | |
| A delegation that a forced recovery lost stayed pending for good. | Its shard asks the host on the same stream. "I have no such send" follows any real outcome, so it needs no timeout to be right. | |
| A step out of turn was void unless a list of losses excused it, and that list stays behind in a split. | It is void only if the missing commit is really in the queue. | |
| Windows and a share for blocked calls were two more rooms. | Both are the budget's now. | |

The plan was to land loans first and delegation later. Taking delegation out and putting it back would have been more work than porting both, and the first 200 seeds passed with it.

Of the next 1,500 seeds one failed: a trial balance lacked a fee that was parked, as too few workers were up for its retry. The manual had excused that case. Such a read now gets 503.

All nine `call-*` planted bugs were caught within 100 seeds, each behind a switch in one build. `call-export` needed seeds with restores.

Reading found one more bug. The port marked a call as delegated before it logged that, so a cancellation in between would have made the item void and deposed the leader.

With `--purses --tickets --diaries`, 4 of 300 seeds panicked a leader. In the one that was traced, a hosted call was refused for sending to a receiver that was far behind. A refused call is closed at once, but a hosted one is a send and stays open until the proof, so it went back in line and was closed in the middle of a run.
