# Many keepers

**The problem.** On separate machines, twelve keepers committed 1.6 times what three did. The aims were 3.5 times and 515,000 a second, and 600,000 with at most 24 keepers.
**Twelve now commit over twice what they did, which is 3.2 times the best run of three. All three aims are missed.**

## The questions for separate machines

One host has cores for three busy keepers, and its links cost almost nothing. So it cannot answer these.

1. What holds twelve keepers with 24 shards at twice the rate of three: their lanes, their packets, or the limit on open calls? And what does each cure gain by itself?
   This needs twelve keepers, with enough workers and generators for 600,000 a second.
2. With those cures and default settings, what do twelve keepers commit against three, and against the old build? Does the house account's shard split in an overload?
   This needs the same machines.
3. Do 24 keepers commit 600,000 a second? That needs twelve more, for a few runs.

Keepers had 8 virtual cores. There were 48 workers on 24 machines with 4, 8 generators with 4, and a million accounts. The network was a tunnel that took one core of each keeper, with a round trip of 1 to 3 ms.
Other tenants took 1 to 2 cores of the average keeper, and **up to 5 of the worst**. Builds had `opt-level` 2, no LTO and no recorded profile. Rates are in thousands a second. Every audit that ran passed.

## What held them

A leader among 24 shards had a limit of 256 open calls, and had heard of a full lane in 107 samples of 110. One full lane anywhere gives all its senders [the tight window](overload.md), and among many
machines one is always full. A pass then had about one send for each of 23 streams, each with its own rows, proof, announcement and receipt. That kept the lanes full.

Equal runs differed by a third, so the settings **took turns of 4 s within one run**, and the keepers' counts of commits in the last 2 s of each were compared. These had 24 shards and a house share of 2%.
[The patch](many-keepers-trials.patch) applies to `4933d36a`, and has the switches.

| Offered 480 | Mean | Each turn | A keeper's packets, thousands |
| --- | --- | --- | --- |
| As before | 228 | 305, 205, 170, 253, 206 | 29 |
| **Work is late after 100 ms** | 336 | 272, 355, 338, 375, 339 | 26 |
| That, and no polling | 291 | 262, 242, 278, 350, 320 | 21 |
| That, and longer gaps: 1 ms to replicas, 3 to other keepers, 2 to the rest | 362 | 332, 344, 364, 399, 371 | 23 |
| That, and no announcements | 365 | 331, 395, 352, 384, 365 | 25 |
| Late after 48 ms, with the gaps and no announcements | 309 | 252, 304, 353, 283, 351 | 22 |
| **Late after 100 ms, with the gaps, no announcements and a beat of 4 ms** | 396 | 396, 416, 371, 403, 394 | 19 |

| Offered 600, with gaps of 0.8 and 2 ms | Mean | Each turn |
| --- | --- | --- |
| A beat of 3 ms, late after 100, no announcements | 419 | 459, 363, 435 |
| **A beat of 6 ms** | 439 | 475, 417, 417, 447 |
| That, late after 200 | 430 | 402, 395, 455, 468 |
| That, late after 50 | 373 | 338, 329, 397, 426 |
| That, late after 100, with announcements | 410 | 374, 396, 461 |

At 150, the gaps took a keeper from 31,000 packets a second to 26,000, and the sum of a call's stages from 46 ms to 48. A beat of 6 ms gave 20,000 and 52.

## What was chosen

- **Two shards for each founder.** With 36 shards, single runs gave 235 to 375, and with 24 they gave 240 to 319. That noise hides any difference.
- **A stretch.** Under pressure, a leader lengthens its beat by up to the number of shards over six, and at most four times. Its limits on lateness follow, and from twice on it announces nothing.
  With six shards it is always 1, so three keepers run as they did.
- **Gaps follow the idle round trip up to 2 ms.** Only keepers that share a shard write to each other sooner.
- **Keepalives go only to those keepers.** An idle keeper among 18 sent 918 packets a second, and now 425. Among 6 it sent 297, and now 270.
- **Lost workers are dialled in turns,** unless work waits. With 150 of them, three idle keepers with 16 lanes each used 1.81 cores, and now 0.67. What they use with none was not measured then.
- **The balancer decides on splits for load,** by lanes' busy shares, as only it sees all shards. The old rule could split three of six equally busy shards, which raises no limit and shrinks every batch.
- **No load moves to a full keeper.** A slow machine finishes less, and so looked the emptiest. Its gain was not measured alone.

The house account's shard did not split at first. A shard's load had never counted the sends that it received, and its own calls were being refused, so it was the *lightest* of the 24.
It now split in five runs of six. The three splits that were timed took 6 to 10 s from the order to the handover. **No gain showed:** 317 and 341 before, and 277 to 338 after.

## Default settings

Each is one run of 31 s on a new cluster, with `halvard` and its house share of 20%. "Old" is `4933d36a`. The new build also has other changes of the same day. A cell is committed of offered.

| Keepers | Old | New |
| --- | --- | --- |
| 3 | 47 of 125, 61 of 160, 103 of 125 | 81 of 200, 92 of 125, 88 of 160, 103 of 125 |
| 12 | 151 of 350, 169 of 240, 140 of 300, 124 of 240 | 338 of 550, 277 of 550, 332 of 450 |
| 12, before the house's shard could split | | 317 and 341 of 550 |
| 12, with a house share of 2% | | 399 of 550 |
| 24 | | 416 of 700 |
| 24, with a house share of 2% | | 492 of 800 |

In the two worst runs of three keepers, one of them had lost over 4 cores. Their last pair ran one after the other, and is level. So the fair ratio is the median of twelve to the best of three: 332 to 103, where the old build has 146 to 103.

**The price is a worse tail in an overload.** At 450, the p99 of answered calls was 4.8 s, and 12,494 calls ended as `unavailable`. The old build had 0.2 to 0.5 s and at most 11, at under half the rate.
We blamed calls to the house account, and [that was wrong](../bugs/keepers/refusals-starve-busy-payers.md). From 550 on a generator fell 3 to 30 s behind, so those runs' latencies say nothing, and less was offered than was meant. The keepers' own counts bear out the rates.

With 24 keepers at 700, 13,001 payouts became `unknown`, and 8,969 were still listed at the audit, which passed. One mock served as the bank, and breakers opened 2,337 times. [The bank could not accept its connections](../bugs/effects/full-accept-queue.md). No other run of that series had any.

## Three keepers on one host

The commits just before and after these changes (`e414ecf4` and `3635f756`) took turns on a fresh machine with 32 cores, with the same profile as above, 12 workers and a million accounts. They are level.

| | Before | After |
| --- | --- | --- |
| Committed of 270, for 8 s | 181, 180, 186 | 182, 181, 189 |
| The keepers' µs for an invocation there | 82, 79, 77 | 78, 78, 77 |
| p50 at 150, in ms | 20, 28, 21 | 19, 32, 19 |
| p99 at 150, most of which was the generator's own lag | 70, 352, 105 | 48, 297, 545 |

## What failed, and what was not built

| Idea | Result |
| --- | --- |
| No polling on a slow network | Two single runs favoured it, and it was built. In turns it lost an eighth. At 150 with 36 shards, and with the longer gaps, p50 was 104 ms against 56. |
| A hot entity may have 8,192 steps out in place of 2,048 | By arithmetic that limit held the house to 60,000 a second. Twelve keepers committed 317 and 324 with it, so it was dropped. |
| A gap on workers' links | It stopped the workers: a confined thread cannot start the pacer's thread. That is why those links have none. |
| Replicas in fixed groups of three | Not run, though the patch has it. The ring already gives a keeper four partners however many there are, and groups would give two. But leaders could then not pass load beyond their group, and slow machines are the limit. |
| One beat for all lanes, or relays between groups | Not built. A link's gap already joins all lanes' messages into one write. |

## What is left

- **The slowest machine sets the pace,** as every shard sends to its shards. Leaders flee it, and its neighbours then lead three or four each.
- **The house account** costs twelve keepers a sixth, and 24 about as much. Its lane was full. Credits that combine would be the next step.
- **Three keepers suffer from the tight window too, on a slow network.** One run with the looser one and no polling committed 118 against 95. The stretch could follow the round trip as well as the shards, which would lower the ratio above.
- A leading lane's profile is flat, at about 35 µs a commit on these machines. `memmove` has 11%, and the kernel 13%.
