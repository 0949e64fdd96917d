# The roofline on separate machines

What limits three keepers at 120,000 invocations a second? All figures are from the reference cluster of
[the figures of release 0.2](release-0.2-figures.md#separate-machines), on 2027-01-06, with `halvard` on a million accounts for 5 to
10 s. Each is one run unless it says otherwise, and each run passed its audit.

**The hosts were shared, and noisy.** One binary (`3144147`) committed 119,000 a second, and 99,000 forty minutes later,
when half a core of each generator was stolen. Differences under 20% between single runs mean little.

[A later entry](leader-cache-misses.md#the-roofline) has the roofline of one lane in release 0.5.

## What the machines allow

The virtual machines reach each other through a tunnel that runs inside them, so the network costs their own CPU.

| Resource | Cost | At 120,000 a second, on one of three keepers |
| --- | --- | --- |
| A packet | 50 to 75 µs in the tunnel | 12,000 to 15,000 a second each way. The release had 25,000 to 30,000 |
| A byte | 4 ns in the tunnel | 1.8 KB an invocation, and 2.4 KB before entries were compressed |
| The tunnel in all | | About 2 of 8 cores. Its one forwarding thread is 80% busy |
| A round trip | 2.7 ms when idle | 6 to 15 ms between keepers |
| A sync | 0.3 ms when idle | 4.7 ms, while the log grows |
| A commit at its leader | 20 to 30 µs | |
| A commit at a follower | 7 to 8 µs, about 11,000 instructions | |
| The whole machine | | 5 to 6 of 8 cores. Threads wait for a core for 50 to 100% of the time that they run |

A transfer takes nine hops and two syncs, so an idle cluster cannot answer it in less than 13 ms. A program that only sends
the same messages and makes the same syncs had, at 120,000 a second:

| Route | p50, ms | p99 of three runs, ms |
| --- | --- | --- |
| Debit, then credit | 21 to 22 | 34, 56, 191 |
| With the early credit | 15.5 to 16.5 | 29, 50, 134 |

Cache misses were not counted. The leader's profile is flat: copying 11%, dispatch 12%, the scheduler's replies 10%, writing
rows through to the store 8%, and inline socket writes 9% before they were handed to the pacers.

## Where the time goes

`twinrun_stage_seconds` has this breakdown for any cluster. These are means, in ms. A transfer passes each stage twice,
and the early credit hides the second crew behind the first log.

| Stage | Nearly idle | At 120,000 a second |
| --- | --- | --- |
| Crew: dispatch to agreement | 4.5 | 8 to 16 |
| Log: proposal to proof | 7.4 | 14 to 25 |

With the log in memory, the log stage was 5 ms shorter. The rest of the growth is queueing, in the tunnel and for cores.

## Each change

Three keepers were offered 120,000 a second. The commits are cumulative.

| Commit | Change | Committed a second | p50 / p99 at a lower rate, ms |
| --- | --- | --- | --- |
| `0da52c1` | The release | 82,000 | |
| `addd054` | One connection for each pair of processes, with paced writes | 104,000 | 49 / 86 at 30,000 |
| | Sends as streams | 63,000 | 80 / 297 at 60,000 |
| `52abfd0` | Few crews, the new replication core, the early credit | 104,000 to 110,000 | 49 / 108 at 60,000 |
| `3144147` | One copy returns the outcome | 119,000 | |
| `670c3e4` | Chained runs | 100,000 | 30 / 48 at 20,000 |
| `2d4d722` | Compressed entries: a quarter fewer bytes | 108,000 | |

Streams alone made it worse, and fewer workers or fewer shards each won part of that back. Every pair of shards has a stream,
so twelve shards made batches of one or two sends, at 42 µs a commit.

## Tried and dropped

| Idea | Result |
| --- | --- |
| Pinning each lane to a core | No gain. Pinning is gone, from `twinrun dev` too |
| Gaps of 1 and 2 ms between writes, against 0.5 | 98,000 and 103,000 against 104,000 |
| Fixed turns of 2 to 2.5 ms | Better on three saturated keepers (p99 140 to 157 against 215), and 1.5 ms was worse on six. So the turn follows the work |
| Choosing the TCP congestion control | BBR 80 / 297 and CUBIC 72 / 156, within the noise. It is left to the system |
| Fat link-time optimisation | No visible gain, for a build of 5 minutes |
| A lower priority for the keeper than for the tunnel | No gain |

## Not built

- A second connection for snapshots. They share the link with the log.
- Moving a shard between lanes while it runs.
- One batch of sends for each pair of keepers, in place of each pair of shards.
- One attestation for a batch, and crews that keep a hot entity's state.

## What the long run showed

[Forty million accounts](release-0.2-figures.md#forty-million-accounts) for five minutes found three things that short runs had not. None is fixed.

- The busiest shard began to split at 60 s. From 107 s the committed rate fell for 8 s, and refusals went on until about 205 s. We think
  that the fall was the handover, but no log line marks its end. Calls were also refused from 5 to 22 s, for a reason that we did not find.
- The balancer changed the new shard's leader four times, and called off a move of it after a second.
- The comparison of effects' senders accused sound workers about 50 times. The mock bank refuses 5% of payouts, and a test with a chance
  of 1 in 1,000 runs at each refusal. At most half of the workers are avoided at once, and every payout was sent.
