# Real machines

All figures are from virtual machines whose traffic goes through user-space tunnels on their own
cores. A round trip took 1.4 ms idle and 3 to 5 ms under load, and processors differed by up to a
factor of two. Each figure is one run. The current ones are in `docs/deployment.md`; this page has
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

The 60-machine runs had the first two of these three changes.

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

## Why growth is not linear

With 3 keepers a lane's offers for one peer fill a packet. With 24 they are spread over 23 links, and
its replies over as many more clients, so a commit costs more system calls. Shards are also spread
evenly over machines that are not equally fast, and a transfer needs two shards, so the slowest keeper
sets the pace for all. The two causes were not measured apart.

## The run that did not happen

The plan was 600 worker machines, 48 keepers and 40 million accounts. The provider of the machines
refused it, and then refused 256 and 60 machines, each ten minutes after the last refusal. So the largest run
is its rehearsal, with 150 workers and 3 million accounts, in which the steward was still moving
shards throughout. How 600 real joins load the directory is not known.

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
| 600 machines and 40 million accounts | 60 machines and 3 million | See above. |
| p99 within 20 ms | 73 ms, and 136 ms with faults | A transfer's 6 round trips take 18 to 22 ms here, and each hop also waits for a lane's turn and in a tunnel's queue. No round trip was removed: `commit.md` has the design that would. |
| 80% of linear growth to 24 keepers | 74% for deposits, 62% for transfers | See above. |
| 1,200,000 a second | 406,000, on 24 keepers with a house share of 2% | Probably packets. The keeper of the hottest account was not among those sampled by name, so it is not ruled out. At the usual 20%, 24 single lanes committed 195,000 of 240,000. |
