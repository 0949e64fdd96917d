# Release 0.7 on separate machines

## The questions

One host has cores for three busy keepers, its links lose nothing, and its processes cannot lose power. So it cannot answer these.

1. Why did one overload of 24 keepers leave 13,001 payouts `unknown`? It showed in no smaller cluster, so this needs 24 keepers, and the reasons that the effects are listed with.
2. What do 3, 12 and 24 keepers commit with the release build? Earlier figures had no LTO and no recorded profile. This needs the same machines.
3. Do 600 workers and 40 million accounts hold 120,000 a second for 5 minutes, through a paused worker, a corrupt one and a keeper's loss of power? This needs half of those keepers.
4. Do five replicas in three zones lose nothing when two keepers, a zone or all keepers lose power? This needs six keepers, and a few workers in each zone.

Keepers had 8 virtual cores, and the machines of workers and generators 4. One mock bank had a machine with 2. The network was a tunnel with a round trip of 2 ms or more, and processors differ between such machines.
Settings were the defaults. "Before" is the release build of `938f79ad`. "After" is a release build with the same profile, the fixes below and other changes of that hour.
Rates are in thousands a second, and *stolen* is the cores that other tenants took from each keeper. Every audit that ran passed.

## Unknown payouts

[The bank could not accept its connections](../bugs/effects/full-accept-queue.md). Three of the nine runs of "before" with 12 or 24 keepers left 1,868 to 7,814 listed. No run with the fix had any.

## The peak

Each run offered `halvard` on a million accounts for 31 s to a new cluster, with 48 workers on 24 machines and 12 generators. The second set of machines ran the builds in turn.

| Keepers | Build | Committed of offered | Answered p99, s | 503s | Unknown | Stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | Before | 199 of 200 | 0.09 | 0 | 0 | 0.3, 0.0, 0.1 |
| 3 | Before | 172 of 200 | 0.5 | 0 | 0 | 0.1, 0.2, 4.7 |
| 3 | Before | 204 of 300 | 0.2 | 0 | 0 | 0.1, 2.0, 0.2 |
| 3 | Before | 161 of 250 | 0.3 | 0 | 0 | 0.0, 1.4, 0.2 |
| 12 | Before | 456 of 550 | 2.0 | 1,238 | 0 | 1.0 0.1 0.1 0.3 0.4 0.0 0.5 0.1 1.7 0.3 1.2 0.8 |
| 12 | Before | 449 of 550 | 5.8 | 1,797 | 0 | 0.9 0.2 0.5 2.2 0.2 1.0 0.3 0.4 0.4 0.1 0.1 0.5 |
| 12 | Before | 515 of 700 | 4.8 | 14,116 | 3,292 | 0.4 0.2 0.1 0.8 0.5 2.0 0.2 1.6 1.3 0.3 0.2 0.7 |
| 24 | Before | 550 of 700 | 4.6 | 3,777 | 0 | 0.0 0.0 0.2 0.4 0.2 0.1 0.2 0.3 2.0 2.2 1.0 0.5 0.3 0.3 0.1 1.0 0.4 0.5 0.1 1.0 0.1 0.1 0.4 0.9 |
| 24 | Before | 615 of 800* | 6.3 | 18,580 | 0 | 1.5 0.0 0.3 0.2 0.7 0.1 0.4 0.2 1.1 0.2 1.0 0.5 0.1 0.2 0.1 2.4 1.1 1.1 0.4 0.6 0.1 0.1 0.2 0.2 |
| 24 | Before | 639 of 800 | 5.5 | 67,799 | 7,814 | 0.3 0.5 0.1 0.1 0.2 0.2 2.6 0.2 2.3 1.0 0.6 0.8 0.3 0.8 0.4 1.6 0.1 0.3 0.1 0.9 0.2 0.0 0.0 0.4 |
| **The second set** | | | | | | |
| 3 | After | 176 of 260 | 0.5 | 0 | 0 | 1.9, 0.7, 1.0 |
| 3 | After | 157 of 260 | 1.1 | 11,999 | 0 | 0.4, 0.4, 4.8 |
| 3 | After | 244 of 260 | 0.2 | 0 | 0 | 0.2, 0.5, 0.2 |
| 12 | After | 487 of 700 | 1.6 | 28,915 | 0 | 2.3 1.0 0.3 0.7 0.3 2.5 2.9 0.5 0.7 1.9 2.9 1.7 |
| 12 | Before | 521 of 700 | 3.1 | 53,763 | 0 | 1.8 0.1 0.7 0.6 1.1 0.4 1.6 0.5 4.2 2.2 1.2 1.2 |
| 12 | After | 585 of 700 | 0.9 | 46,434 | 0 | 1.8 0.2 0.2 1.8 0.5 1.1 0.9 1.1 0.8 1.0 0.2 0.2 |
| 12 | Before | 552 of 700 | 3.8 | 5,695 | 0 | 0.4 0.1 0.2 2.2 1.0 1.6 2.6 1.0 1.5 1.6 1.0 0.5 |
| 12 | After | 572 of 700 | 1.0 | 1,642 | 0 | 1.6 0.3 0.4 0.7 0.5 1.5 0.5 0.1 4.9 1.6 0.5 0.1 |
| 24 | After | 655 of 800 | 1.8 | 97,483 | 0 | 3.5 0.2 0.2 1.4 0.2 1.9 0.9 0.3 0.4 0.1 0.6 0.7 3.2 0.7 2.5 1.8 1.0 1.0 2.6 0.5 1.4 3.4 0.0 0.4 |
| 24 | Before | 662 of 800 | 3.5 | 51,644 | 1,868 | 3.5 1.5 0.6 0.4 2.0 3.7 1.5 2.9 0.3 0.5 3.4 0.5 1.2 0.7 2.2 1.0 0.6 0.6 1.3 0.8 0.5 3.3 0.8 0.4 |
| 24 | After | 748 of 900* | 8.1 | 8,300 | 0 | 2.4 0.4 0.5 0.5 0.7 0.6 0.9 1.4 0.6 2.2 2.2 0.8 2.3 0.5 1.2 2.4 0.5 1.6 0.5 0.1 0.1 2.2 0.4 0.7 |

In the starred runs a generator fell 5 to 8 s behind, so their latencies are its own. The first of them had only six generators. In it and the row above, the bank shared a generator's machine.
In most runs of 12 or 24 keepers, some calls also waited over 10 s for their credit: up to 207,000 before, and up to 7,825 after.

Twelve keepers pass 515 in two runs of three, and 24 pass 600. **The ratio of 3.5 is missed.** The median of twelve is 3.2 times the median of three, and 2.3 times their best.

**These rates are of an overload, and its mix is not the one offered.** In the run of 550, two thirds of the refusals were debits to a receiver that was far behind. So more is committed the more is offered.
While the bank fell behind, some payouts' outcomes also ran after the 31 s. No run looked for the highest rate with no refusal.

## The tail of an overload

See [the causes](../bugs/keepers/refusals-starve-busy-payers.md). One build with switches ran each of these once, on 24 keepers at 800. It had no LTO and no profile, so its workers cost twice as much, and one keeper lost over 4 cores in each run.

| Design | Committed | Answered p99, s | The generators' lag at p99, s |
| --- | --- | --- | --- |
| As before | 585 | 6.1 | 1.7 |
| A refusal leaves the length of runs alone | 582 | 5.1 | 2.1 |
| **That, and a backlog that returns is the same overload** | 600 | 1.9 | 0.2 |
| That, with a receiver far behind at 2,048 sends, and believed for 100 ms | 604 | 0.9 | 0.1 |

The first fix took the mean wait at a call's entity from up to 118 ms to about 5 on the keepers that we looked at. The last row was not kept, as a receiver that is only held for a second would get its payers refused at an eighth of today's backlog.

### What is left

- **The house account** is offered 110 or more, and in the run of 550 the two fullest keepers each committed only 10 to 75 of credits. A credit that waits over 100 ms needs a row on each side, an inquiry and a report of its own, so a backlog slows the lane that must drain it. Reads and writes of rows lead its profile.
- **503s remain,** and the release builds show no gain from `Shed`. Shards changed leader dozens of times in each such run, and a call that was open then cannot be told that it never started. We did not prove that this accounts for all of them.
- **A starved keeper gets its leaders back** after 5 or 10 s, and refuses calls until they leave again.

## The customer's scale

The build "before" ran 600 workers on 24 machines, 12 keepers, 4 generators and 40 million accounts at 120 for 301 s, once. Of 24 keepers' machines we took the twelve that had lost less to other tenants.
The busiest worker of one machine was paused for 10 s, and that of another corrupted every write until it was quarantined. At second 180 a keeper was cut off and lost power, and it restarted 23 s later.

| | p50 | p99 | p99.9 | The longest | Failed |
| --- | --- | --- | --- | --- | --- |
| Twinrun, in ms | 25 | 68 | 103 | 537 | **None of 36.1 million** |
| The floor before, and after | 19, 20 | 42, 48 | | | |

**That is 1.5 times the floor's p99, so the goal of 1.25 is missed.** The worst second had a p99 of 159. The audit covered 18.9 million balances and 724,291 payouts, of which none was unknown.
The eleven other keepers had 0.5, 0.6, 0.1, 0.8, 0.7, 2.2, 0.6, 0.3, 0.5, 0.2 and 0.3 cores stolen. The floor ran for 8 s each time, with no fault.

**A false start.** At first only the keeper that was to lose power had a small empty disk, and the others' file systems said that they were 91% full. The balancer rightly moved over half of all shards to it during the funding. That cluster got no load.

## Losses of power

Six keepers held five replicas in three zones, with 24 workers on 12 machines, at 120 on a million accounts. The build was "before". Each run took 61 s and had two losses of power, which drop what was not synced.
For two keepers and for a zone, the second loss was also silent, and the machines restarted after 8 s. All keepers were restarted at once.

| What lost power | Failed calls, of 8.8 million with the reads | The longest wait | Payouts at the bank, and unknown | The audit |
| --- | --- | --- | --- | --- |
| Two keepers, in two zones | 39,977, all 429 | 3.2 s | 148,709, and none | Passed |
| A zone: two keepers and a third of the workers | 33,908, all 429 | 1.8 s | 148,910, and 42 whose worker had ended | Passed |
| All keepers | 661,662 with 429, and 63,181 with no outcome until they were repeated | 10 s, which is the deadline | 144,452, and none | Passed |

Each audit compared about 975,000 balances with the replies, and the bank's log with the payouts. So nothing confirmed was lost, and nothing was paid twice.

**The goal of no failed call and no wait over a second is missed here.** In each of the first two runs, other tenants took over 4 cores from one of the keepers that stayed up. That keeper made nearly all the refusals that the four counted,
and only while it led shards. In the zone's run that began before the first loss, and none of the four refused a call in the 4 s after either loss. We did not run again for quieter machines.
Two earlier runs have no figures and no audit, as the generators had not read their opening balances by the start.
