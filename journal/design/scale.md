# Real machines

All figures are from virtual machines whose traffic goes through user-space tunnels on their own
cores. A round trip took 1.4 ms idle and 3 to 5 ms under load, and processors differed by up to a
factor of two. Each figure is one run. The current ones are in `docs/operations/deployment.md`; this page has
what went wrong on the way.

## Ten machines

Power loss, partitions, growth, replacement and the loss of a zone all passed their audits at the
first try. To see that the power-loss check can fail, it was repeated with the `sync_data` call taken
out of the log's writer. The audit then had 82,075 findings, most of them funded accounts that held
nothing.

They did show two faults.

**A send waited 1.8 s during a rolling restart.** A keeper that was down misses the announcements of
new leaders. Its courier then tried the stale leader and one replica by turns, with pauses of 250,
500 and 1,000 ms, and the replica that it chose could be the very one that was down next. This was
read from the code, whose pauses add up to the wait; no trace confirmed it. It now asks both
followers at once (995ba96).

**The steward moved replicas at the start of every load.** It weighed shards by their last two
seconds. In one test a keeper was destroyed while two such seats were filling. No shard had both
troubles, but that was luck, and the moves had gained nothing. Replicas are now placed by a
five-minute median (b445db5).

That was not enough. On 24 keepers and 48 shards, a leader still moved every second and replicas never
came to rest. A new leader's load starts from zero, so each move made its shard look light and drew
the next, and Zipf traffic always offered one more move that was barely worthwhile. Leaders now go by
a 20-second median, and lanes within a quarter of the mean are left alone (4f8aa54).

The earlier 60-machine runs had the first two of these three changes.

### The repeat at 65dc638

That commit has all three, and the later handing over of a seat's log (287eb38, ecae2dd). Power loss,
the partition, growth and the rolling restart were each run once more on ten fresh machines, and
passed their audits. The loss of a zone and the two destroyed keepers were not repeated. Two later
changes were not in the build: 746e214, which drops a false error from the log, and 943fd55, which
makes `safe-to-stop` refuse while a shard moves.

| | Before | At 65dc638 |
| --- | --- | --- |
| p50 and p99 with no fault | 19 and 35 ms | 26 and 55 ms |
| Longest wait: one keeper loses power | 0.54 s | 0.62 s |
| Longest wait: partition | 0.49 s | 0.63 s |
| Longest wait: growth, and rolling restart | 0.35 s, and 1.8 s | 0.55 s, in one run of both |
| Errors when all keepers lose power | 6,877 | 3,069 |

The first rolling restart outlasted its load; this one did not. The old build was not run on the new
machines, so it is not known whether they or the code made the run with no fault slower.

Not fixed: after a power cut of all three keepers, the longest wait was 4 s more than the outage, both times.
In the repeat, the sampled keeper's replicas recovered in a second. Every shard had a leader 3 s after
the start, some after several terms, and 8 of the 12 changed leader again a second later.

A worker took 6 s to stop once leaders had changed, as 10 of 12 did in the repeat. A script confirmed that a
leader which loses office just after it logs an account never sends its `Forget`. A stopping worker now
names the claims that it waits for to any keeper, which passes them to the present leader. Having each
new leader repeat its predecessor's last `Forget`s was simpler, and would miss one that is lost with a link.

## Packets, not processors

The wrong guess was that more lanes would be faster, as they are on one host. `halvard` at 120,000 a
second, on keepers with 8 cores:

| Keepers × lanes | Turn, µs | Committed | p50, p99 in ms | TCP segments a second from a keeper | Lane's CPU |
| --- | --- | --- | --- | --- | --- |
| 12 × 4 | 500 | 110,000 | 109, sheds | 165,000 | 0.4 |
| 24 × 1 | 500 | all | 33, 73 | 90,000 | 0.6 |
| 24 × 1 | 2,000 | all | 39, 75 | 62,000 | 0.45 |
| 24 × 2 | 2,000 | all | 48, 97 | 95,000 | 0.3 |
| 24 × 4 | 3,000 | 115,000 | 80, sheds | 120,000 | 0.2 |

The first two rows are from a build before f3eaaaa, which made replicas cheaper. The segments include
acknowledgements and the tunnels' own, which about quadruples them.

Every lane has a link to every other lane, and every client to every lane. With 48 lanes there are
2,256 links between lanes for 200,000 offers and receipts a second, so each message is a packet of
its own, however long the lane gathers. A longer turn only thins out the traffic to workers and
replicas. That is why `--turn-us` (4251f3c) bought a third fewer packets and no latency, and its
default stays at 500. The same commit made the test for a busy lane follow from the turn.

With more load the lanes' CPU counts again. At 500,000 a second offered and a house share of 2%,
24 × 2 and 24 × 4 both committed 406,000, the latter with its lanes at 0.4 of a core and the tunnel
at 0.7 to 1.0.

The design that would remove this cost is one link for each pair of keepers, shared by their lanes,
or sends routed over a fixed few neighbours. The first costs a hand-off between threads, and the
second a hop. Neither was built.

## Growth

The first runs, with one lane on each keeper, reached 74% of linear for deposits and 62% for transfers at 24
keepers (823,000 and 240,000 a second, from 139,000 and 48,000 at three). The suspects were more packets for
each commit, machines of unequal speed, and the generators or workers. A second set, on other machines at 979641e,
sampled every keeper's threads and counters:

| Keepers, one lane each | `deposit` | `transfer` | Packets sent by a keeper, under transfers | Commits of the slowest and fastest keeper, under transfers |
| --- | --- | --- | --- | --- |
| 3 | 85,000 | 29,600 | 4,000 to 6,000 | 21,000 and 23,000 |
| 6 | 186,000 | 60,900 | 4,000 to 8,000 | 17,000 and 26,000 |
| 12 | 392,000 | 137,000 | 4,000 to 13,000 | 16,000 and 28,000 |
| 24 | 755,000 | 285,000 | 5,000 to 18,000 | 14,000 and 31,000 |

- **Packets** for each commit about doubled, but a lane's time in the kernel only went from about 0.12 to 0.14 of a core.
- **Machines** differed by a factor of two within one run, which is more than any effect of size.
- **The sampled worker machine** was two thirds idle. The sampled generator sent deposits 12 ms late at 24 keepers, so it was near its limit.

This set is better than linear, but mostly because its three keepers were slow: against the first set's three it
would be 68% and 74%. Whether the machines or the build made them slower is not known. The shares of the first
set probably had the same weakness the other way round.

What helped at every size was to stop leaders from following. The lanes above were 0.7 to 0.8 busy, partly with
other shards' replicas. With as many lanes as shards, three keepers committed half as much again,
and 24 committed 52% more deposits and 27% more transfers. That build also has the thread that writes to sockets,
so the gain is not the lanes' alone. At 3, 6, 12 and 24 keepers it committed 128,000, 271,000, 524,000 and 1,150,000 deposits a second,
or 47,300, 95,300, 168,000 and 361,000 transfers. Those pass 80% against either set's three keepers.

One idea was dropped unbuilt. Links between lanes carry data one way, so acknowledgements travel alone: on one host
they grew from 0.4 to 1.1 for each transfer between 3 and 24 keepers, beside 2.2 to 2.7 packets of data. Sending offers
and receipts back over the peer's link would save some, but a backup's marker relies on their order with other messages.

## A drain that never ended

A script failed to start its load, and so drained three keepers of six on an idle cluster. Half the shards
moved, and then nothing did for 95 s. Under load the same steps had always passed. There were two faults (0e36813).

- A leader hands over only to a follower whose verdicts show that it has caught up. One that was restored from a
  snapshot of an idle shard has nothing to give verdicts on. A quiet leader now also accepts one that holds its whole log.
  The logs show this one, and the simulator hangs on it within 60 seeds.
- An understudy chose the seat in its own zone, even if that was the leader's and both followers were draining too.
  The leader then had no heir. It now takes a follower's seat. This one fits a third stuck shard, and has a unit test.

The idle drain was repeated on real machines at 6fab9a9, and finished.

## 600 processes, and then 600 machines

The provider of the machines refused 600 of them on two occasions, so the first large runs had 600 worker processes on 17 or 18.

There were three, on 18 keepers, with 40 million accounts at 120,000 a second, and every audit passed:

| Build, lanes, turn | Faults | Refused | p50, p99 in ms | Extra executions | Quarantine |
| --- | --- | --- | --- | --- | --- |
| 979641e, 1, 2,000 µs | none | 964 in 30 s | 44, 110 | | |
| the same | pause, corruption, power | 37,690 in 40 s | 48, 182 | 0.17% before and 0.09% during | 0.2 s |
| 3e10659, 18, 1,000 µs | the same | none | 38, 79 | 0.95% before and 0.80% during | 0.3 s |

In the first, the only keeper that refused anything while sampled led the house account, and committed 31,000 a second.
A keeper then had about 430 sockets, 1.2 GB of memory and 1.7 to 3 GB of files. The last run had more extra
executions, even before its faults. Its shorter turn probably makes keepers less patient with workers that share a machine.
It was not repeated without faults.

600 workers and 6 keepers were also tried on one host that other work kept full. They committed half of the 30,000
a second that were offered, and passed the audit. That says nothing of their speed.

On the third occasion it refused 622 machines and then 41. It gave 2, and later 38 and 600 more. That run passed at the first try
(`docs/operations/deployment.md`), and showed no fault in Twinrun. Extra executions fell once workers had machines of their own.
The directory was no concern: 600 joins became at most ten views. A repeat with a shorter turn was lost to a
script that restarted keepers before the old processes had exited.

## A slow network is not an overload

`halvard` had stopped at 346,000 a second on 24 keepers. We had inferred that the network's delay alone made work later
than the fixed 50 ms, so that leaders [refused it](overload.md). A build that logged each leader's limit, and read the threshold
from a file, confirmed that. With two leading lanes on each of 24 keepers and 700,000 offered, the median leader was at its floor of
1,024 and the busiest lane of a typical keeper at 0.4 of a core. They committed 355,000, and 596,000 with a threshold of one second.
That run took 0.7 s at the median and left 2,941 payouts unknown, so a long threshold is no cure.

Other thresholds were tried. The first column has three keepers with 20 ms added to each round trip, and 100,000 offered. The second
has 24 keepers, 500,000 offered, and five generators whose tunnels were full, so its differences are small. The last is the `overload`
scenario on a whole cluster squeezed into 8 cores.

| Work is late after | Slow network | 24 keepers | Runs with errors that were not 429s |
| --- | --- | --- | --- |
| 50 ms | 18,600 | 473,000 | 1 of 6, with one |
| 50 ms, not counting sends | | 458,000 | |
| 50 ms and three times the last second's quickest wait | | 488,000 | |
| Twice the wait at the limit's floor (dd1d8f4) | 42,100 | | 7 of 7, with 3,000 to 102,000 |
| **50 ms and three times the term's quickest wait** (1598675) | 64,700 | | 2 of 8, with 176 and 848 |

The wait at the floor looked principled, as refusing more cannot shorten it. But it is just as long on a host that is short of processors, and
there it doubled the queues. Any recent minimum has that weakness. The quickest wait of a whole term does not, unless the leader
takes office in an overload. Its price is that a network which slows down during a term is still taken for an overload.

On 8 cores every build missed the scenario's 100 ms for a 429. On the 32-core host at `--rate 100000`, the chosen design ran twice. The first run
missed only the recovery, with a slow second 6 s after the flood, and we did not find why. The second met everything, as did one run of the fixed threshold.

## What else limited the peak

| Suspect | Finding |
| --- | --- |
| The generators | Yes, at first. With five of them, each one's tunnel was at 1.0 of a core, and the median latency was 180 ms while leaders took 30. Fourteen were at 0.5. |
| Many clients | 28 in place of 14 cost 7%, as each has a link to every leader. |
| Forwarding | It cost 17% and 23% in two pairs of runs. Keepers sent a quarter to a third more packets, and the round trip grew from 5.5 to 9 ms. At 120,000 a second it helped with 54 workers and hurt with 600. So it is off by default. |
| The leading lanes | Yes. With a threshold of one second and one lane on each keeper, 495,000 of 500,000 committed, with the busiest lane at 0.97 of a core. |
| Two leading lanes on a keeper | With forwarding and 28 clients, 187,000 at the fixed threshold and 194,000 at dd1d8f4, with a round trip of 23 ms. It was not repeated without forwarding. |
| 48 keepers with 48 lanes | Funding 4 million accounts took 138 s, and the first load never ended. By the count at smaller sizes each keeper needed over 23,000 open files, and those machines allow 20,000. The logs were lost, so that is an inference. |

That count is high because every client dials every lane of every keeper, and each keeper's HTTP threads are clients.

**Not fixed: founders are dealt shards unevenly.** `View::founding` gives a shard to the founder numbered `shard / lanes + shard % lanes`. That is even for three
founders, or with as many lanes as shards, which were the shapes that we had measured. Of 24 founders with 24 shards and 4 lanes, nine led everything. They committed 962,000
deposits a second at once, and 1,350,000 after the steward had had a minute. `shard + shard / lcm(lanes, founders)` would be even. But a keeper that has lost its view
derives this one from the configuration, so the change needs a new format of that file.

## A new cluster that ran nothing

The first attempt at 7ddffc3 with 600 worker processes executed no handler, and its audits failed for want of answers. The script had wiped
and restarted the keepers while others, of the cluster before, still ran with the same credentials. The new cluster's view had the old one's
build, registered minutes before its own start, so it had learned that view from them. We did not trace why the new workers then got no work.
With every node stopped first, the same build ran and passed. A cluster that is founded anew needs new credentials, or none of the old nodes running.

## 300 workers at once, on one host

There were two suspects: a joining worker opened a whole client, and every new view goes in full to every lane.

| A worker joins with | Links, each with a handshake | All joined | CPU of each keeper |
| --- | --- | --- | --- |
| a whole client (one run) | 30: 3 seeds and 27 lanes, with a view on each | 2.05 s | 3.0 to 3.5 s |
| one link for a view and one for the directory (three runs) | 2, and more if a keeper is slow or does not lead | 1.4 to 1.8 s | 1.3 to 1.8 s |

The second build also had the pinning of threads (a20b392), so the rows differ in more than the join.
The rest of the CPU time was not profiled. It includes some 500 new links from each keeper to the workers.

Views were left as they are. Those within 40 ms of each other are already spread as one, and a client
gets one only when a shard's placement changes. Sending differences would save at most what is left, once.

Starting 300 processes starves the keepers on the same host. In two of the three runs 4 and 14 workers
found the directory with no leader, and joined at a later try.

## Misses

| Goal | Result | Cause |
| --- | --- | --- |
| p99 within 20 ms | 77 ms on 600 machines, and 92 with faults | A round trip takes 2.7 ms here, and 16 at p99. Each hop also waits for a lane's turn. Forwarding removed a quarter of a transfer's round trips, and at best a tenth of p99. It has not run on 600 machines. |
| 1,200,000 a second | 435,000 on 24 keepers, with a house share of 2% | One leading lane on each keeper is nearly full, and a second fills the tunnel. The one run with 48 keepers failed. |
