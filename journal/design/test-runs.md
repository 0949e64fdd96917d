# Runs of the simulator and of chaos

These are records of particular commits. [Testing](../../docs/internals/testing.md) and [Chaos](../../docs/internals/chaos.md) describe the tools as they are now.

## Planted bugs

`testing/sim/planted/run` applies each patch in that folder to a scratch copy, and runs seeds from 0
until ten have failed, or for `SEEDS` (4,000 below, on commit 27af9e3).

| Removed | Caught by | Seeds that failed |
| --- | --- | --- |
| one copy's attestation | `Balances`, `Errands`, `Order`, `Progress` | 19 of 65 |
| the fsync | `Errands`, `Progress`, `Repeats` | 10 of 234 |
| the ID check | `Progress` | 21 of 21 |
| the claim token | `Errands`, `Payouts` | 21 of 29 |
| a claim's expiry | `Fencing` | 10 of 245 |
| the listing of a payment after a refund | `Payouts` | 9 of 494 |
| the check that no other attempt can have been performed | `Errands`, `Payouts` | 3 of 2,000 |
| a new incarnation at each start | `Order`, `Progress`, `Repeats` | 10 of 472 |
| the check of a voter's incarnation in elections | `Panic`, `Progress` | 12 of 18 |
| the replica's check of an entry's seal | `Balances`, `Progress` | 10 of 2,263 |
| the replica's check of attestations and state | `Balances`, `Errands`, `Order`, `Payouts` | 11 of 1,322 |
| the cluster's version on an entry | `Progress` | 8 of 300 |
| a state row's link to its latest commit | `Progress` | 12 of 12 |
| the counting of clock witnesses by machine (a later commit) | `Errands` | 3 of 495 |
| the voiding of runs behind one that did not end whole (a later commit) | `Blame` | 3 of 11 |
| read confirmation | `Order` | 10 of 1,762 |
| send deduplication (a later commit) | `Panic`, `Progress` | 13 of 17 |
| a send's wait behind an earlier one (a later commit) | `SendOrder` | 12 of 26 |
| a batch's wait for its predecessor (a later commit) | `Balances`, `Errands`, `Progress` | 11 of 195 |
| a receipt's wait for the send's commit (a later commit) | `Balances` | 11 of 74 |
| the changes that a split forwards during its copy (a later commit) | not recorded | 8 of 48 |
| a split's wait for sends to be rerouted (a later commit) | `SendOrder` | 2 of 321 |
| a new epoch for each leader's sends (a later commit) | `Errands` | 3 of 628 |

Counting the votes of keepers that lack an election got past 6,000 seeds with rehearsals at `e5e759c`, although seed 385 had once caught it. Two of the model checker's searches catch it at once, so it is planted there.

## The new core

A sweep of 40,000 seeds from 4000000, on `52d4943`, found two shards that never served again. Both are fixed.

| Seed | Cause | Fix |
| --- | --- | --- |
| 4035754 | A split's new shard moved before it had started, and its first leader deleted its replica. No election could be unanimous again. | `0ca7acd` |
| 4039320 | A keeper dropped an unelected entry only in memory. After a restart, that entry won it an election with a stale log. | `78eb174` |

On `0dd1ff5`, 100,800 seeds lost no commit and gave no wrong answer. They ran on 34 machines, with 900 seeds for each core, from
6000000 plus 10,000 times the machine's number. Five failed. In 6171797 a clone had denied the true leader, so a keeper
ignored a former leader that named it, and kept sending there. It now forgets that former leader. The other four were not fixed then. The first three were [ties in elections](election-ties.md), and `abcc57bd` fixed the last.

| Seed | Check | What the log shows |
| --- | --- | --- |
| 6071527 | `Progress` | Failed syncs restart all six keepers. The directory holds elections afterwards, but no leader serves. |
| 6010442 | `Progress` | Batches of sends are offered to shard 0 for ever, and a keeper is never ready. |
| 6000128 | `Progress` | A keeper is never ready. |
| 6313310 | `Blame` | A sound machine has a strike, while bits flip in messages. |

A separate recorder and checker, which is not in this repository, checked 695,163 answers of real processes under faults on
`3102e4c`, and 253,016 on `0dd1ff5`. It found no violation, and failed on each of 9 doctored records. `twinrun chaos` ran for 50 s at each copy count on
`0dd1ff5` with no violation. Chaos excuses a stalled payout that was paid and refunded if its sender was ever killed, which is most workers in a run.

## Protocol 5

On `17ba857`, 101,200 seeds from 25000000 had no failure, nor had 101,200 from 24000000 on `d3751d1`. Earlier sweeps had found eleven.
Three of those were rehearsals with two voters, and random rehearsals now [stay within that limit](forks.md), so only scripts cover it.

On `d3751d1` or just after, each of the 46 planted bugs was caught. `refused-resend` is the rarest: none of the first 4,000 seeds
catches it, and 3 of 20,000 do. So `planted/run` tries up to 20,000.

## An independent check of the rewritten hot path

The checker was a language model that wrote none of Twinrun's code. It wrote its own client, bank and checks, which are not in this
repository. All runs are of release builds on real processes, on one 32-core host that other work mostly kept overloaded.

**Method.** 250 HTTP callers run every public handler of the ledger on 400 accounts, with duplicates, repeats, recalls, reused keys, reads
and cancellations that race with their invocations. Each exchange is recorded with its start and end, and so is each request at the
bank. At the end, unknown payouts are settled and every account's history is read. The record is then checked:

| Promise | Check |
| --- | --- |
| 1 | Each key has one outcome. Each success is exactly one commit in the history, with the version and balance of its reply. |
| 2 | The bank sees each key at most once. |
| 3 | A declined, cancelled or diverged key has no commit but an orphan's repair. A rejection comes after four attempts, and names its effect. |
| 4 | Versions have no gaps and balances chain. Reads, commits and declines fit the order of real time, and a 200 counts for its credits too. |
| 5 | Each success names a full crew. Nothing that starts while too few workers run succeeds before the others wake. |
| 6 | Digests hold, and each write and each request at the bank is what its caller asked for. |
| 7 | Each credit arrives once or is refunded, each payout is at the bank or listed, and each account's books agree with the bank. |

It failed on each of 11 doctored records: a lost commit, a wrong balance, a second payment, a rejection and a cancellation that
wrote, a stale read, a crew of one, a commit while workers were paused, an altered payout, a dropped credit and a dropped payout.
It sees that copies agreed only through its results under injected corruption.

**Faults.** Workers are killed or paused every second or two. Keepers are killed, paused, stopped, cut off, drained, and restarted on old and empty
disks. All nodes are killed at once, shards split, and 13 kinds of corruption are injected, `flip_reply` among them. In the two long
runs `twinrun bench` added 3,000 transfers a second through the Rust client, with no error and a clean audit.

| On `3bf74da` | Invocations | Exchanges | Requests at the bank | Violations |
| --- | --- | --- | --- | --- |
| 3 copies, HTTP, 120 s | 119,299 | 192,011 | 13,573 | 0 |
| 2 copies, HTTPS, 120 s | 81,972 | 133,831 | 9,273 | 0 |
| 2 copies, on data of `9782f52` that was killed under load with 44 inline effects open | 35,454 | 57,383 | 4,055 | 0 |
| `twinrun chaos --seed 9 --seconds 75`, by its own checks | 185,772 | 243,211 | 4,406 | 0 |

Five runs on `7ccf526` checked another 312,477 invocations with no violation. Chaos found none in 90 s with 2 copies on that commit, or with 3 on `d3751d1`.

| Also tried | Commit | Result |
| --- | --- | --- |
| Pings and reports beside a handler of 50 ms, with `--threads` 1 and 4 | `d3751d1` | Pings took 0.8 ms at p99. A finished report took 4.6 ms at p50 and 11 ms at most, of which 3 ms is its wait for the rest of its batch. |
| The same beside hung handlers | `d3751d1` | Pings took at most 3.2 ms, and reports 7.1 ms. Once 16 more handlers hang than `--threads` allows, no run starts, and pings are still answered. |
| A handler that tries eight ordinary calls on each of its worker's sockets | `7ccf526` | All were refused, each invocation failed by the call's name, and no link broke. |
| Bursts over HTTPS, with a SIGTERM in one | `7ccf526` | Each keeper changed its number of HTTP threads over 50 times. The keeper drained in 3.1 s, and the record and three audits were clean. The bursts were far above what the host could serve, so many calls timed out and were resolved by their keys. |
| 700 uploads that stall after 240 KB | `7ccf526` | 242 were evicted early and the rest closed later. Ten other large requests were read, and none of the 700 ran. |
| Inline effects that `9782f52` had suspended when it was killed | `7ccf526` | The 27 that were at the bank became unknown, and were not sent again. The 16 that had not been sent were sent once. |
| 5,175 damaged or odd requests on links of the Rust client's protocol | `3bf74da` | 2,097 ended their link and the rest were answered. Other links and the keepers went on. |
| `--handler-us 1000` at 3,000 transfers a second, on two workers with 4 threads each | `3bf74da` | With idle cores on the host, a worker used 3.5 to 3.6 cores and kept up, as `9782f52` does. |

**Not explained.** While other work filled the host, that last load committed 565 to 1,644 a second in eight runs of `7ccf526` and `d3751d1`, and
1,419 to 3,018 in five of `9782f52`. Where it was sampled, the handlers' threads were runnable and waited for cores. The other work was not controlled, so this only
suggests that costly handlers now get a smaller share of a crowded machine.

## Release 0.1

Forwarding, pinning, seats and understudies were part of that release, and have since been removed or renamed.

### Random seeds

`twinrun-sim --seed 500000 --count 40000 --threads 12 --marks` found no violation on commit 7ddffc3. Built without
LTO, it took 293 s on a busy 32-core host, for 9 million calls and 131 virtual hours.

| Path | Seeds that reached it |
| --- | --- |
| a snapshot is installed | 20,031 |
| an inline effect is orphaned | 12,208 |
| a replica's seat goes to another keeper | 10,960 |
| an effect's outcome is unknown | 6,839 |
| a replica rebuilds its store | 4,594 |
| a silent crew is given up | 4,227 |
| a ledger request is rejected as diverged | 2,189 |
| a log item is void | 2,096 |
| an understudy is dismissed | 1,543 |
| a circuit breaker opens | 374 |
| an effect is answered late | 341 |
| a snapshot's rows do not match its head | 241 |
| a comparison passes wrongly | 145 |
| a probe finds its worker already held | 112 |
| a running replica repairs its log | 39 |
| no peer has the snapshot that a replica wants | 17 |
| a retry waits for its handler's budget | 0; two scripts cover it |
| a late answer contradicts a settlement | 0; a script covers it |

### Large simulated clusters

These are runs of `twinrun-sim --workers N`, with 12 keepers of 4 lanes each. Both passed the audit.

| | 600 workers | 2,000 workers |
| --- | --- | --- |
| virtual time until all have joined | 103 ms | 101 ms |
| bytes between keepers meanwhile | 2.0 MB | 6.1 MB |
| most workers a lane talks to, once settled | 28 | 66 |
| most lanes that talk to one worker | 3 | 3 |
| idle: pings and pongs a second | 600 | 1,536 |
| idle: messages between keepers a second | 1,076 | 1,076 |
| loaded: messages to and from workers a second | 106,613 | 106,765 |
| loaded: messages between keepers a second | 173,118 | 172,533 |
| from corruption to quarantine everywhere | 29 ms | 88 ms |

Lanes here flush after every input, so nothing is batched. All 48 lanes talk to the first workers
that join, and let go of them after half a minute.

### Chaos

These ran two at a time on one 32-core host, beside builds and the simulator, on commit 7ddffc3 built without LTO.

    TWINRUN_FORWARD=true twinrun chaos --rate 8000 --seconds 85 --no-pinning --copies 2 --seed 144020945

| | 2 copies, forwarding | 3 copies, forwarding | 2 copies, without | 3 copies, without |
| --- | --- | --- | --- | --- |
| Seed | 144020945 | 1989712393 | 11844315 | 1685456965 |
| Invocations ended | 736,248 | 727,232 | 685,777 | 737,638 |
| Answers and reads checked | 1,075,534 | 1,053,785 | 921,337 | 965,608 |
| Requests at the bank | 24,680 | 24,088 | 24,040 | 24,487 |
| Kills, pauses and bad disks | 35 | 43 | 33 | 35 |
| Other faults | 22 | 17 | 20 | 23 |
| Corruptions fired | 13,950 | 18,795 | 8,908 | 20,847 |
| Unknown payouts, all settled | 139 | 253 | 22 | 69 |
| Quarantines | 94 | 137 | 146 | 196 |
| Longest wait until all keepers were up and all shards led | 2.8 s | 2.5 s | 1.1 s | 3.4 s |
| Violations | 0 | 0 | 0 | 0 |

A pinned run with forwarding and 3 copies, at `--rate 20000 --seconds 80 --seed 4259602352`, ended 1,635,201
invocations with no violation.

#### Longer runs

These are of an earlier build, which had no forwarding and stored format 1. One run each, on a 32-core
host that other work kept at a load average near 100. So the recovery times say little about a quiet machine.

    faults=kill,pause,disk,cut,skew,slow-disk,failed-sync,worker-corruption,keeper-corruption,epidemic
    twinrun chaos --rate 10500 --seconds 1800 --shards 4 --faults $faults --copies 2 --seed 32  # A
    twinrun chaos --rate 10500 --seconds 1800 --shards 4 --faults $faults --copies 3 --seed 33  # B
    twinrun chaos --rate 500 --seconds 3600 --workers 9 --faults pause,skew,overload --seed 41            # C

| | A: 2 copies | B: 3 copies | C: no corruption |
| --- | --- | --- | --- |
| Commit | b5e1e4a | b5e1e4a | 8b0061f, with the chaos code of ccf3f6d |
| Invocations ended, and a second | 18,765,751; 10,425 | 18,735,131; 10,408 | 4,848,000; 1,346 |
| Answers and reads checked | 26,733,388 | 27,639,290 | 9,270,878 |
| Requests at the bank | 737,271 | 735,071 | 106,295 |
| Kills, pauses and bad disks | 606 | 573 | 1,934 |
| Other faults | 418 | 411 | 1,144, of which 97 overloads |
| Corruptions fired, of all 13 kinds | 202,805 | 368,661 | 0 |
| Of those, on keepers | 5,300 | 6,204 | 0 |
| Unknown payouts, all settled | 1,402 | 1,326 | 0 |
| Quarantines | 355 | 3,252 | 0 |
| Longest wait until all keepers were up and all shards led | 55 s | 94 s | 5.7 s |
| Violations | 0 | 0 | 0 |

A keeper's corruptions are few because it hands over or rebuilds at the first: `flip_state` fired
about 30 times in each run.

### Bugs planted for chaos

Each was run for 60 s at 500 invocations a second, and the last for 20 s at 1,000.

| Removed | `--faults` | Caught by |
| --- | --- | --- |
| the ID check | `skew` | `Repeats`, `Payouts`, `Balances`, `Books` |
| send deduplication | `kill,pause` | `Balances`, `Books` |
| the restart rule | `disk` | `Order`, `Repeats`, `Payouts`, `Balances`, `Books` |
| the client's check of a reply's proof | `keeper-corruption` | `Repeats`, and malformed replies |
| a worker's last check of an effect | `worker-corruption` | an unknown payout although no worker was killed |
| a forwarded reply's wait for its receipt | `kill,pause` | `Balances` |

## Towards release 0.5

| Commit | Run | Result |
| --- | --- | --- |
| `dcc5a975` | 40,000 fresh seeds, from 270108000 | None failed |
| `12bbb9b8` | Its 62 planted bugs | All were caught, the rarest within 1,000 seeds |

With `--spare`, which sends a split through the copy that earlier releases' children need, three seeds fail `Progress` after a forced recovery. In 815 a later salvage parks a send as "may have run already", and the
simulated operator does not come back for it. In 2479 `recover` refuses, as the child's slots are lost. In 1503 an effect stays pending. That and 815 have since been [fixed](salvaging-splits.md#a-lost-outcome).

The rules against losses were expected to shrink the product. The search of stored data, Python's predictions, the hearsay and the watchdog's excuses did go. But with splits by fork, queries and the other features,
the source outside files of tests gained 13,400 lines and lost 7,100 since release 0.4.

The four `salvage-` bugs were each caught within 46 seeds of `--lost-split`.

## Before release 0.5

On a host that was too busy for the 40,000 that were planned, 11,500 seeds from 920000000 ran over twelve of the simulator's modes: 4,800 on the code of `e5d01cae`, and 6,700 just after `4f3efc41`. Two failed.

| Seed | Cause |
| --- | --- |
| 920032038 of `--lost-commits` | `recover` refuses [by design](splits-by-fork.md#what-is-left), as the parent has shed the rows that its child has lost. |
| 920049068 of `--purses` | The new check below took a rehearsal's recovery, which a keeper replayed, for a bug. It now excuses rehearsals. |

Seed 414 of `--lost-split` showed that the audit took a log with no store for a copy of its commits. It no longer does.

87 planted bugs were run, and each was caught. Three needed a new check first:

| Bug | Why it got past | Now |
| --- | --- | --- |
| `split-reroute` | The parent passes a late send on, so it does harm only if a later one overtakes it. | Any such send fails a run that had no recovery. 18 seeds. |
| `model-called-off` | Its election had two restarted processes, which [now need a third vote](replaced-keepers.md). | A script with a listed process. |
| `model-inherited-vote` | The child's quick searches missed it. The long runs were not tried. | A script. |

## The last sweep

40,000 seeds from 930000000 ran over nine of the simulator's modes, on code just before `96e86af2` and with its change. Two failed:

| Seed | Cause |
| --- | --- |
| 930011537 of `--lockers` | A deleted entity's events stayed, as [an erasure trusted a damaged leader](../bugs/history/erasure-trusts-its-leader.md). Fixed. |
| 930018842 of `--lost-commits` | `recover` refuses [by design](splits-by-fork.md#what-is-left). Both disks that had the child's slots were lost, just after the parent had shed those rows on a fourth keeper. |

## The first fixes of release 0.6

All testers were models that had not written the code. The first three had release 0.5.

| Part | Load | Finds | What became of them |
| --- | --- | --- | --- |
| A record of the core, with lost writes, full disks and recoveries | 2,731,436 requests, 1,579 faults and orders | 4 | All fixed |
| Clients and connectors | 468,923 calls, 202 faults | 6 | All fixed |
| The operator's tools | 189,456 calls, 78 restores | 8 | Six fixed. A withdrawn build's late commit and a half-deleted timeline are open |
| The fixes of restores and the archive | 27 restores, 35 rounds of faults | 6 | Five fixed, and one in the ledger example only |
| The fixes of deletion, budgets and clients | 208,848 answers | 5 | All fixed |
| The fixes of `recover` | 102 runs | 6 | Four fixed, one in part, and one only by the operator's steps |
| The fixes of lists and exports | 268,504 requests, 520 faults and orders | 3 | Two fixed. A delayed send to its own sender is open |
| The fixes of those finds | 42 runs | 4 | Two fixed, one only by the operator's steps, and one open |

A reviewer judged 37 groups of changed tests, checkers and scripts. Eight were less strict, and were mended. The six planted bugs whose patches had changed were all caught.
12,000 fresh seeds from 770000000 passed at `5ec9fadc`.

### What the fixes cost

`5ec9fadc` took turns with release 0.5 on a virtual machine with 32 cores, each with its own profile. All six audits were clean. Rates are in thousands a second, and times in milliseconds.

    twinrun bench --mix halvard --workers 12 --accounts 1000000 --seconds 3 --rate 90000,120000,150000,180000,210000,240000

| Measure | With the fixes | Release 0.5 |
| --- | --- | --- |
| The highest rate with a p99 within 20 | 90, 90, 120 | 120, 90, 90 |
| The p99 at 120 | 21, 287, 19 | 19, 20, 21 |
| Committed of 180 | 175, 139, 159 | 178, 176, 172 |
| Committed of 210 | 138, 127, 146 | 186, 197, 194 |
| Committed of 240 | 193, 190, 170 | 182, 198, 195 |

The main figure shows no cost. Offered 210, the fixed build committed less in all three runs, by 29% at the median, and it had one stall at 120. Neither was traced, and no fix was timed by itself.
This machine was slower for both than the one in [Performance](../../docs/performance.md).

## The second fixes of release 0.6

All testers were models that had not written the code. The first three had `f25e8aee`. The host's load was mostly between 60 and 230, so their loads were light.

| Part | Load | Finds | What became of them |
| --- | --- | --- | --- |
| A record through the three client libraries, under network faults and deployments | 164,009 requests, 620 faults and orders, 50 planted errors caught | 2 | A cancelled timer that stays listed is open. The manual now says that a key's lead counts whole seconds |
| Upgrades from each release, and the dashboard | About 7,000 calls, 30 upgrades, 15 restores, 48 faults | 4 | One fixed, and three open |
| Handlers, the Rust client and connectors | About 160,000 calls, 85 faults | 2 | One fixed, and one only in its message |
| The fixes of builds and hangs | About 40 runs | 7 | Four fixed, two ended by undoing a fix, and one fixed in part |
| The fixes of restores and exports | Over 60 restores, 690 exports | 5 | Two fixed, one ended by undoing a fix, and two open |
| The fixes of replaced, copied and reverted keepers | 107,000 calls, 500 rounds of faults | 3 | One fixed. A stop beside an empty disk and a stale read are open |
| The fixes of `recover` | About 35 recoveries | 3 | Two fixed, and one open |
| The fixes of tokens and erasure | 2.3 million commits, 128 faults | 3 | Two fixed. One of the dashboard is open |

The record did not check E17, F4, F8, the time limits, forced recoveries or changes of schema.

10,000 fresh seeds from 881000000 ran at `19d22550`, in ten modes. [Nine failed](../bugs/recovery/whole-call-is-listed-after-a-lost-split.md), all of `--lost-split --purses`.

## Three leads before release 0.6

| Lead | What we found |
| --- | --- |
| `a_rehearsals_bare_election_does_not_undo_a_commit_after_failed_elections` stops if a further entry is in flight at the power cut | It repeats with a deposit 2 to 4 ms before the cut. Only one sound keeper then conflicts with the rehearsal's disk. That is one against one, which [stops a shard](../../docs/internals/replication.md#forks) until the disk is set aside. No wrong balance was given. |
| `a_rehearsal_that_restarted_with_two_voters_does_not_undo_the_last_commit` then fails for a false alarm of a fork | The alarm is true. The script makes its rehearsal by hand, so the audit does not know of it. Its balances were right. |
| One of two restarted voters does not say that the third keeper has no log | Both said so in 659 of 660 samples of that stop. In the other only one did, for one sample. We did not find why. |

`check_routes` excused every plan that could have a rehearsal. It now excuses one only once a keeper has booted on a disk that was through that rehearsal's `recover`.

## The third fixes of release 0.6

All testers were models that had not written the code. The first three had `0b381217`. The host's load was mostly between 80 and 600, so their loads were light.

| Part | Load | Finds | What became of them |
| --- | --- | --- | --- |
| A record with forced recoveries, restores, resends, lookups, policies and changes of schema | 764,575 requests, 1,203 faults and orders, 63 planted errors caught | 5 | All fixed. Three paid twice after a recovery |
| Batches, keys, banks and [floods](floods.md) | 675,000 requests, 224 faults and orders, 1.5 million requests in floods | 6 | Four fixed, one a slip of the manual, and one open |
| The operator's tools, upgrades in turn and the chart | 62,145 requests, 151 orders and faults, 51 restores | 10 | Eight fixed, of which one is also among the first five. One has a truthful label now, and one is open |
| The fixes of restores and reruns | About 70 runs, 27,938 requests | 6 | Four fixed, one labelled, and one open. Four came with a fix |
| The fixes of fences, multiplying sends and builds | 22,146 calls, 105 rounds of faults | 3 | All fixed. Two came with a fix |
| The fixes of `recover` | 22,174 requests, about 40 runs | 2 | Both fixed. One came with a fix |
| The fixes of floods, and of those finds | About 45 runs | 5 | All fixed, some in part. Four came with a fix |
| The last fixes, and recoveries beside a busy callee | 21 recoveries, 5 scripts | 0 | One lead, of parked delegations, is listed |

The finds came from directed scripts. The record's random runs showed no loss, stale read or double payout. It did not check speed, B1, B6 to B8, E9 to E12, E18, E19, G3, K6, RC5 or Z10.

25 planted bugs in changed code were each caught within 224 seeds, at `1b5e9a27` or a little later. The others, among them those of the model, were not run, and the new safeguards have none.

4,000 fresh seeds from 993000000 ran at `51f72b02`, in four modes. [One failed](../bugs/recovery/part-of-a-call-runs-twice-after-a-lost-split.md), and is fixed. 500 more of that mode, from 994000000, passed at `e69ab5ad`.

### What all the fixes cost

`2db38c1d` took turns with release 0.5 on a virtual machine with 32 cores, with [the same command](#what-the-fixes-cost). Its profile was that of `5ec9fadc`. All audits were clean, also in a shorter run at 2 copies.

| Measure | With the fixes | Release 0.5 |
| --- | --- | --- |
| The highest rate with a p99 within 20 | 180, 180, 150 | 180, 240, 210 |
| The p99 at 120 | 15, 15, 16 | 16, 16, 14 |
| The p99 at 210 | 23, 39, 22 | 23, 20, 17 |
| The p99 at 240 | 194, over 1% refused, 33 | 34, 19, 20 |

The median of the main figure fell from 210 to 180. That was not traced to any fix, or to the older profile.

## The fourth fixes of release 0.6

All testers were models that had not written the code. The first three had `d241c49d`. The host's load was mostly between 100 and 300.

| Part | Load | Finds | What became of them |
| --- | --- | --- | --- |
| A record with real power cuts, full disks, failed syncs and the scrub | 414,498 requests, 1,486 faults and orders, 113 planted errors caught | 2 | Both fixed. They were drafts that kept deleted data |
| Clients, banks over TLS and HTTP/2, policies and tokens | About 177,000 requests, 400 faults and orders | 4 | All fixed. In three, `cancel` said true of a payment that was made |
| The operator's tools, S3 and zones | 81,174 requests, 639 stops, 2,839 faults of S3 | 4 | Three fixed. For the fourth, the fix that had brought it was undone |
| The fixes of recoveries and fences | About 39,000 requests, 400 stops | 4 | All fixed, one in part. One came with a fix |
| The fixes of archives and of room for payloads | About 207,000 requests, 161 stops | 4 | All fixed, two in part. Three came with a fix |
| The fixes of lost keys, copies and seeds | 36,761 requests, 746 stops | 3 | All fixed. No tester tried those fixes |
| The fixes of those finds | About 231,000 requests, 299 stops | 1 | [Fixed later](../bugs/effects/renewed-declaration-covers-a-forgotten-key.md). It pays twice |

The 26 planted bugs of the model, and the 24 others in code that had changed, were all caught at `4ed5a1e8`. The new safeguards have none.

| Commit | Fresh seeds | Failed | What became of them |
| --- | --- | --- | --- |
| `d241c49d` | 10,000 from 1004000000 | 4 | Two showed a bug of the product, one of the injected faults and one of the simulated operator. All are fixed |
| `4ea81a04` | 11,000 from 1005000000 | 7 | Four showed a rehearsal's view, and two the bug above. Those are fixed. One cursor expired early, which is open |
| `f582fbe5` | 11,000 from 1006000000 | 7 | All had a lost split. Five were errors of the checkers, one [is fixed](../bugs/recovery/recall-waits-for-a-send-that-both-ends-lost.md), and one [is open](../bugs/recovery/cursor-expires-at-a-lost-end-of-a-page.md) |

Of the last seven, 1006000191, 1006000396, 1006000584 and 1006000788 of `--lost-split --purses` had an order answered with `key_expired`, which a lost call's key now gets. The checker now allows that after a recovery, for a key that is listed or was cancelled.
A cursor expired early in 1006000875 of that mode, and in 1006000156 of `--lost-split --cold-history`. A recall was not answered in 1006000291 of `--lost-split --spare`.

### What the fixes cost in the end

`852e3042` took turns with release 0.5, with [the same command](#what-the-fixes-cost) and the profile of `5ec9fadc`. All audits were clean, at 3 copies and in a shorter run at 2.

| Measure | With the fixes | Release 0.5 |
| --- | --- | --- |
| The highest rate with a p99 within 20 | 120, 120, 150 | 150, 210, 150 |
| The p99 at 120 | 17, 18, 35 | 15, 17, 16 |
| Seconds for which the virtual cores waited for the host | 286, 120, 29 | 18, 77, 44 |

The median fell from 150 to 120. The host held back the first two runs of the fixed build, and the first collapsed from 150 on. No cost was traced to a fix.

## Every feature in one simulation

A seed now costs 6.0 CPU seconds, or 4.2 with thin LTO for the host's own processor. The profile is flat: no function has over 4%, and the simulator's own code and virtual
store have about 13% together. So 20,000 seeds need about 23 core-hours. The host was shared, and **the table falls far short of that**.

| Code | Fresh seeds | Failed | What became of them |
| --- | --- | --- | --- |
| `938f79ad` | 500 from 40000000 | 1 | In 40000344 [an outcome waited for its own effect](send-quota.md#two-turns-that-waited-for-what-they-had-brought-along). It is fixed |
| `36a67622` with the quota's fix | 500 from 41000000 | 0 | |
| The same | 268 with a tiny quota: every eleventh from 43000011 | 3 | Two bugs of the product and one of the simulator, all fixed. The quota caused none |
| `856e2bae` | 2,500 from 44000000 | 5 | Two are one of those bugs. Three are open |
| The same with the three fixes | 500 from 44100000, with `--disasters lost-disks --with tariffs` | 2 | Both are open, and fail without the fixes too. Three seeds that pass had a lost outcome sent again |
| The same | 2,500 from 44002500 | 0 | |

A seed takes another course in another build, so each of these shows its failure only in the build of its row.

| Seed | Check | Cause | State |
| --- | --- | --- | --- |
| 43001463 | `Shared` | [A deleted shared state outlived its erasure](../bugs/recovery/deleted-shared-state-outlives-its-erasure.md). | Fixed |
| 43000374, 44001683, 44002458 | `Progress` | [A salvaged effect stayed pending](../bugs/recovery/salvaged-effect-stays-pending.md). The third was not traced, and passes with the fix. | Fixed |
| 43001364 | `Progress` | The simulated operator filled an index with 30 calls at once, through a door for 16. The same ones got 429 in every round, and `twinrun each` would have repeated them. It now makes one at a time. | Fixed |
| 44000758 | `Progress` | A child of five began on three keepers, as the others were down. Two of the three then restarted, one on an old disk. The status asks for `twinrun recover`, as the manual says, and the simulated operator has no such step for five replicas. | Open, in the simulator |
| 44001132 | `Blame` | A keeper that had been frozen through a split logged a step of it out of turn, as it woke. It found its own item void and stepped down, and nothing else followed. Why it chose that step is not traced. | Open, harmless |
| 44002302 | `Coins` | A call diverged after its inline payout had become unknown. The pouch's repair writes nothing for that finding, against the manual, so the later refusal refunded a coin that was never minted. The ledger's repair debits. | Open, in the simulator |
| 44100461 | `Hold` | Two disks were lost while their shard was moving, and it healed by itself. So no recovery was ordered and no hold began, but the check expects one. | Open, in the simulator |
| 44100398 | `Progress` | A second recovery listed a lost call again that the operator had discarded after the first. Why is not traced. | Open, a needless line |

Ten planted bugs of the cures of losses were tried at `42c6bea8`, and each was caught. They were built into one binary, each behind a switch, and the same tests passed with none on.

| Planted | Caught by |
| --- | --- |
| `hold-handlers`, `hold-no-archive` | 4 and 1 of the cases in `tills/holds.rs` |
| `lost-key-runs`, `lost-key-cancelled`, `lost-denial-stands`, `declaration-revived` | 2, 1, 1 and 1 of the cases in `lost_keys.rs` |
| `declaration-renewed`, `cold-start-unchecked`, `cold-start-unlogged` | The cases that their patches name |
| `unarchived-effects` | The 12 fixed seeds with an archive |

## The independent record of release 0.7

An independent tester (a model) listed the promises, and wrote a checker that shares no code with the product. Its eleven scenarios run TypeScript handlers on real processes, with three and five replicas.
They cover kills, pauses, cuts, old and empty disks, clones, corrupt machines, lost zones, resizing, overload, the quota, erasure, a restore, two promotions of a standby and three forced recoveries.

| Code | Requests | Commits | Payouts | Faults | Broken promises | Planted errors caught |
| --- | --- | --- | --- | --- | --- | --- |
| `938f79ad` | 490,845 | 176,385 | 13,377 | 217 | 0 | 36 of 36 |
| `1fe6e786` | 531,207 | 227,872 | 17,630 | 323 | 0 | 36 of 36 |
| `7792389a`, after the last fixes | 532,728 | 242,721 | 18,728 | 299 | 0 | 36 of 36 |

A reviewer found two of the checker's excuses too wide, and a second tester narrowed them for the last row. It still does not match a torn send to the shard and position of its `lost` line.
The record has no loss of power, S3, backup, upgrade, second loss or wrong clock, and only about 250 operations a second outside its floods.

That gap mattered. A tester who aimed only at repeated restores found [a double payout and a wrong list](../bugs/recovery/cut-dated-ahead-hides-a-successor.md) within minutes, in code that this record had passed.

With five replicas on five keepers and on six, none of 16 single and double faults stopped a shard, and the longest wait was 0.6 s. A zone that is lost while another keeper restarts takes three of five replicas, and does stop it.
