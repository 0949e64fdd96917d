# Release 0.5 on many machines

## The questions

One host cannot answer these, as its links cost almost nothing and its cores are shared by all roles.

1. With a real round trip, how far are 3 keepers at 120,000 a second from the floor? Lanes on a beat were tuned on one host. The smallest cluster is the reference one: 88 cores.
2. Do 12 keepers commit three times what 3 do? One host has cores for 3.
3. Do 600 workers and 40 million accounts hold 120,000 a second through a paused worker, a corrupt one and a keeper's loss of power? A worker needs about a tenth of a core there, so the same machines can run 25 each.
4. The first such run refused a fifth of its calls. Was that the keepers' pings to idle workers? They cost little on one host, where no packet passes a tunnel. This needs the same machines.
5. Does that run fail no call on the final build, if only the planned faults strike?

Keepers had 8 virtual cores, generators 4 and workers' machines 2, unless a run says otherwise. The network was a tunnel with a round trip of 2 ms or more, and other tenants took up to 3 of a keeper's cores.
Every audit passed. Rates are in thousands a second, and a pair of times is p50/p99 in ms. [Performance](../../docs/performance.md#separate-machines) has the last runs.

## Three and twelve keepers

These are single runs of `81fd8800`, with a stale profile. At 120, three keepers refused about 5% in one run. In the next they refused nothing, with 52/123, where the floor had 36/122. That floor is too noisy to count.
With a house share of 2%, three keepers peaked near 131. Twelve committed 280, 306 and 289 of 300, 500 and 700 offered, which is 2.3 times as much, and not 3.

## Six hundred workers

The first run, on 40 million accounts, committed 97 of 120, and 51,180 payouts became `unknown`. The same keepers had carried 119 with 24 workers.

**Wrong guesses.** I blamed the limit on open calls, which shrinks when work is late, and then the window of a hot entity. Neither was changed. I also blamed idle connections to the bank for the unknown payouts,
and now close them after a second. No later run had any, but I did not show that this was the cause.

**The cause** was two rules that are free with 16 workers or fewer:

- A busy keeper packs a worker up to 3 ms ahead, but doubled its reach whenever a crew was booked 2 ms ahead. So every busy keeper soon reached all 600. It now widens only when the workers in reach are full.
- While effects flowed, each leading lane pinged every worker in reach every 25 ms, so that any could be a sender. It now pings 16.

Both changes were timed together, with 12 keepers, a million accounts and 12 s at 120, in turn, with 16 codegen units and no profile.

| | Committed | Packets a second, into and out of one workers' machine |
| --- | --- | --- |
| Before | 52, 56, 52 | 20,000 |
| After | 115, 111, 112 | 7,000 |

The workers' machines were still nearly full, with 25 processes on 2 cores, so later runs gave them 4.

**What a review found.** If those 16 could not reach the bank, only 263 and 420 of 700 payouts ended within 8 s, where all had before. The sound workers were never heard from, and so never chosen.
A retry, or any effect of a failing service, now pings all in reach again, and two runs paid all 700 within 0.7 s each. So the old cost can return while a service fails often, though only for the keeper's own share.

**Five minutes with faults**, with both changes and no profile: 119.4 committed, with 40/167, where the floor had 37/90 before and 35/89 after. No payout was unknown. About 57,000 calls, or 0.13% with the reads, were refused or got no answer.
Only one keeper refused any. The logs show that a second keeper's machine stalled by itself for some 8 s, while the first had no power, which left one shard with one replica.

**A restart with a new build** stopped all work for 50 s, as each of the 600 workers checked it against all stored data. They now share one check.

## Long runs on one host

On 40 million accounts at 120, a build with no profile had 25/118 over 5 minutes, with refusals about every 100 s. Other tenants took 6%. A second run of 110 s had 9/27, and a flat profile:
leading lanes spent a quarter of their time polling and an eighth writing to sockets, and saves and merges took up to 2.6 cores. Nothing was changed. With a fresh profile on a quiet host, 5 minutes gave 8/18.

The `steady-state` scenario at 60 was cut to 270 s and 200,000 accounts, as its checks take longer than its load. It had no error, its p99 went from 26 to 28, all 3.7 million repeated keys were refused, and the feed of 30 million commits was whole.
But from the second third to the last, the keepers' disks grew by 10 to 15%, their memory by 7 to 16% and their open files by 11 to 16%. That compares from second 90, and so may only show logs and caches that still fill. The full twelve minutes have no result. [An hour](long-runs.md) has since shown why.
