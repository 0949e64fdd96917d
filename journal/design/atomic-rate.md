# The rate of atomic payments

## The problem

A payment that called its merchant and one fee account ran 15,000 to 20,000 times a second, as the fee account hosted every payment on one thread. The target was 60,000 with a p99 of 30 ms, and 30,000 from one payer.

## How it was measured

`twinrun-cost --mix M` runs the real lanes in virtual time, with six shards and a million accounts. Each hop takes one tick, so its latencies are exact and count hops.
The host had a load of over 100 on 32 cores. Variants that ran side by side on different cores differed by 30% with no cause, so each table's rows ran at once on *one* core. Trust the ratios, and not the microseconds.

## Post the fee

A fee account never declines, so it need not be part of the decision. `cx.post` is a send that cannot be declined, bounced or discarded.

| Mix | Offered a second | Busiest leader, µs a call | p50, p99 in ticks |
| --- | --- | --- | --- |
| `halvard`, reads included in the latency | 120,000 | 7.4 | 11, 15 |
| `atomic` | 60,000 | 18.1 | 18, 35 |
| `atomic-hot-payer` | 30,000 | 31.1 | 19, 22 |
| `atomic-called-fee`, on another core | 20,000 | 66.2 | 22, 35 |

So the busiest lane allows 41% of `halvard`'s peak, 24% with one payer, and about 11% if the fee account is called. Escrow was not built.

## What each change gains by itself

| `atomic` at 60,000 a second | Busiest leader | All leaders | All followers | p50, p99 |
| --- | --- | --- | --- | --- |
| As ported | 19.9 | 87.2 | 65.9 | 20, 40 |
| A delegation brings its loan, with no request | 19.8 | 86.0 | 65.3 | 20, 37 |
| A loan's last commit returns it | 19.6 | 85.1 | 63.1 | 20, 41 |
| A fee starts early, although its batch has steps of loans | 17.1 | 83.0 | 58.8 | 18, 38 |
| Replicas do not check the order of postings | 17.8 | 84.5 | 61.2 | 20, 40 |
| All four | 16.1 | 78.5 | 54.4 | 18, 35 |

The last two matter for one reason. A step of a loan has its batch logged at once, so each fee in that batch became a row, with two more for its order. The four gain the hot payer's own lane nothing.

## The tail, and what did not shorten it

Calls of over 26 ticks are mostly those of the nine busiest payers, and those to merchants that such a payer has borrowed. When two busy entities meet, one is away for about nine ticks. These longer runs have a p99 of 35 and a p99.9 of 46.

| Tried | p99, p99.9 |
| --- | --- |
| A callee hosts once it is as busy as its caller, and not twice as busy | 35, 51 |
| It hosts once it is a third as busy | 37, 94 |
| It hosts from half the rate | 35, 46 |
| A lent payer's calls get their first run on its outdated state (a rough prototype) | 37, 50 |

The last was expected to save ten ticks. It helped the busy payers a little, and doubled the slow calls of busy merchants, probably as those were borrowed while their borrower was still away.

## Overload

The first guess was that delegation needs no window, as a delegated call stays open and so counts in its shard's budget. On four shared cores, offered 30,000 a second, `atomic-called-fee` then committed 1,442 and 69 a second in two runs,
with about 80,000 timeouts. Tens of thousands of calls were in the host's line, each with its entities borrowed. With a class in the budget, 512 for each shard and host, it committed 5,800 with 7,228 timeouts.
Once the hosts that wait for an entity counted towards its demand too, and with later changes to admission, it committed 5,400 with none.
`atomic` did not need that: it committed 7,100 to 7,800 either way, and the rest got 429.

## The cost to other work

Eight pairs of `halvard` runs, before and after the port, each pair on one core: leaders took 0.5 to 1.7% less time after it, followers from 1.3% less to 0.8% more, and allocations were the same.
Instructions were not counted, as `twinrun-cost` crashed under valgrind at both commits.

## What is left

- A payment costs keepers three times what a call of `halvard` does, and the profile is flat. Joint outcomes and steps of loans are still decoded into owned values.
- A host's runs do not overlap, as a crew does not keep what it writes to borrowed states.
- One payer commits 25,000 a second at its peak, and 7,000 when 90,000 are offered. In `twinrun-cost`, where computing is free, all 90,000 commit in 21 ticks at the median, and the busiest leader spends 32 µs on each, against 30 at 26,000 a second.
  So the peak is about what that lane can compute, and the rate alone does not make a call dearer. The fall needs a lane that is behind, and its cause was not found.
- Four shared cores did not show that fall. A development build committed 8,400 a second of 12,000 offered and 7,600 of 45,000, and the rest got 429. No function of Twinrun's own took over 1.4% of that profile.
  One guess is untested: a shard's limit on open calls has a floor of 1,024, of which one caller may hold half, and 512 calls of 70 ms each are 7,300 a second.

## The hot payer's fall

Computing was free in `twinrun-cost`, so no lane ever fell behind there. With `--pace`, a pass takes virtual time in proportion to its processor time. The fall then showed, though not down to 7,000, and it grew as the lane got slower.

A profile gave it away: judging the calls that *wait* took 15% of all leaders' time. A call waits in its entity's line if only that lacks room, and otherwise in a shared one. For a hot entity the answer changes
from pass to pass, and each change moved the whole line of about 36,000 calls. A call now moves at most once, and new calls join their entity's line while it has one.

Each row's builds ran at once on one core. The figures are calls answered in a second, in thousands, and two equal builds differed by up to 5%.

| Offered, and pace | Before | A call moves once | Longest pass in ms, before and after |
| --- | --- | --- | --- |
| 90, at 1.3 | 20.3 | 24.5 | 22, 9 |
| 90, at 2 | 11.6 | 16.3 | 28, 6 |
| 90, at 1.3, once the first line has drained | 27.3 | 29.7 | 10, 9 |
| 30, at 1.3 | 22.2 | 25.2 | 12, 10 |

A client sends every call to a full entity, so the lane refuses 65,000 a second. Holding those back in the client changed the four rows by -3, +4, -6 and -5%, so it was dropped at first.
That was wrong, as sockets are left out here. These are release builds on real processes, offered 90 on four cores of a crowded host, in five alternating rounds. The whole cluster was short of processors, and not just one lane.

| Build | Committed | Mean | Keepers' µs for each |
| --- | --- | --- | --- |
| Before | 7.9, 9.4, 9.6, 7.9, 8.8 | 8.7 | 162 |
| A call moves once | 6.6, 9.8, 8.6, 9.6, 6.6 | 8.2 | 176 |
| That, and the client holds back calls to a full entity | 9.5, 9.0, 10.3, 11.2, 10.5 | 10.1 | 146 |

So the first change alone gained nothing there, perhaps as the shared line's refusals had made the client hold some calls back. Both are kept.

## What keeps `atomic` from 30 ms

**Hops.** A payment between quiet accounts takes 18 ticks: 2 for the client, 2 for each of its two runs, 1 for the request, 1 for each of the loan's and the fee's ways, and 3 for each of three log entries.
Leaders start work for it in seven passes, each of which can wait for a beat: admission, the first run's end, the loan, its arrival, the second run's end, and the fee's start and end. None is idle, so no hop was removed.
Running on an announced loan, as sends do, would save 2 ticks, and 2 more in each loan that a busy payer's call waits for. It was not built, as nothing is now computed on undecided state, and it would cost the lanes more.

**The choice of host** is at its best already. These runs had free computing, so they are exact.

| An entity hosts from a demand of | and at this many times its caller's | Calls over 30 ticks | p99, p99.9 |
| --- | --- | --- | --- |
| 4, as now | 2 | 2.7% | 35, 46 |
| 2, 8, 16, 32 | 2 | 2.6%, 2.8%, 3.5%, 5.0% | 35, 46; 35, 47; 37, 52; 50, 96 |
| 4 | 4, 8 | 2.8%, 4.1% | 35, 47; 37, 53 |

**Full lanes** are the rest. At 60,000 a second and a pace of 1, the p50 and p99 were 30 and 67 ticks with six shards, and 20 and 36 with nine. Six shards at a pace of 0.7 gave 18 and 35.

Yet such a shard never asked to be split. It counted about 1.4 invocations for a payment, which costs leaders 75 µs where a commit of `halvard` costs 13. So a step of a loan now counts as three, which is that difference rounded up.
By that estimate, a shard splits from about 10,000 payments a second. That was not run on real processes.

The profile is flat, and these were the likeliest gains. Each is the mean of four sets of builds that ran at once on one core.

| Change | Leaders' time | Followers' time | Kept |
| --- | --- | --- | --- |
| A loan's only waiter needs no tree | -1.8% | none | Yes |
| Lent states are prefetched, a return does not copy its state, and a row's check borrows the layout | -0.4% | -1.3% | No |
