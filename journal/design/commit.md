# Commit

Should the stages of a commit overlap? No. But they need not all pass through the leader: see [Forwarding](#forwarding).
Early credit was built later, on [streams](streams.md#fewer-hops).

## The problem

A deposit takes three round trips in a row: client, crew, replicas. A transfer takes six, because its
credit is offered only once its debit is proven. At 1.5 ms those are 9 ms of a 20 ms budget, and an
authorization adds a prelude and a lookup.

## The options

| Design | What it does |
| --- | --- |
| in turn (`standing`) | Compare all copies, then replicate. Offer a credit with its debit's proof. |
| `overlap` | Log the first copy's outcome at once, and start the entity's next run. The leader proves no entry from that one on until the other copies have matched. |
| `early-credit` | Tell the receiver of a send as soon as it is in the sender's log. The receiver runs it on a crew, keeps the entity, and logs the outcome when the proof arrives. |

The two rivals are in commit `1dc97bb`, and `c9f2c61` removes them.

## Measurements

The machine was overloaded, so **all times are the simulator's virtual time**, in which computing is
free. [Reads](reads.md#method) gives the method and the command. A cell with two figures gives them
for round trips of 0.08 ms and of 1.5 ms.

| | in turn | overlap | early credit |
| --- | --- | --- | --- |
| Idle `deposit`, p50 ms | 0.53, 4.84 | 0.52, 4.74 | 0.53, 4.84 |
| Idle `transfer`, p50 ms | 1.04, 9.58 | 1.04, 9.38 | 0.96, 8.05 |
| Idle `authorize`, p50 ms | 2.12, 12.06 | 2.11, 11.85 | 2.04, 10.53 |
| Hot `deposit`, 1,000/s | 247.4, 38.5 | 247.4, 41.8 | 247.6, 38.4 |
| Hot `transfer`, 1,000/s | 124.4, 22.5 | 124.4, 23.0 | 122.7, 25.6 |
| Hot `authorize`, 1,000/s | 75.9, 16.7 | 76.3, 17.4 | 80.1, 18.7 |
| Mix, p50 ms | 1.99, 10.67 | 1.99, 10.46 | 1.84, 9.04 |
| Mix, p99 ms | 3.45, 14.71 | 3.44, 14.37 | 3.35, 13.17 |
| Mix, p50 ms, `rough` | 2.08, 17.57 | 2.04, 16.06 | 1.97, 16.56 |
| Mix, p99 ms, `rough` | 4.14, 31.82 | 4.41, 28.70 | 4.48, 31.40 |

| For each call, at 0.08 ms | in turn | overlap | early credit |
| --- | --- | --- | --- |
| Mix, messages | 20.0 | 20.0 | 20.6 |
| Mix, bytes | 3,234 | 3,232 | 3,272 |
| Mix, instructions | 421,000 | 428,000 | 422,000 |
| Hot `transfer`, instructions | 252,000 | 261,000 | 238,000 |

The hot rates are 256 callers divided by their latency, and not capacities. An early credit makes
fewer, larger messages on a hot receiver, which is the likely cause of its 6% fewer instructions there.

### Overlap

It hides no round trip. It hides only the gap between the first copy and the last, because nothing
can be logged before some copy has answered. That is 2% of an idle call or of the mix when delays are
steady, and 9% more deposits on a hot account at 1.5 ms, whose next run starts sooner.
When they are rough it is 10% of an idle call at 1.5 ms (`deposit` falls from 5.15 to 4.60 ms), and 10%
of the mix's p99. Workers that compete for cores would widen the gap, and the simulator has none.

The prototype is the best case, and it breaks a promise. The replicas are given attestations that the
leader worked out for copies that had not answered, so they no longer check the comparison. A new
leader would commit an outcome that one copy computed. To be sound, the real attestations must reach
the replicas before their verdicts. Logging them takes the whole replication again, which leaves no
gain. Sending them unlogged limits the gain to one sync, and a new leader must then run the tail of
its log again. Neither was built.

It also has no undo: a divergence stops it with a panic. A real one would void the entry, and every
run and send that was built on it. And one slow copy holds up every later entry of its shard, where
now it holds up only the entities in its attempt.

### Early credit

It hides one whole round trip, the receiver's crew, and weakens no check: the credit is still logged
only with its debit's proof. It costs 1% more bytes on the mix, and about the same instructions.

Its price is that an entity waits on another shard's commit. The house account hears from every shard,
so it waits for the slowest. The load `pause` shows that. It stops a keeper that does not lead the house
account for 80 ms, and counts the calls of 6,000 that took over 30 ms, for seeds 1 to 5:

| Round trip | in turn | early credit |
| --- | --- | --- |
| 0.08 ms | 459, 467, 471, 436, 462 | 459, 588, 577, 480, 600 |
| 1.5 ms | 596, 610, 609, 575, 585 | 725, 777, 820, 690, 783 |

The prototype cannot withdraw a credit. If the sender's leader dies with the debit unproven, the
receiver waits for ever, or panics when another send takes that position. A real one needs a timeout,
a second run of the steps behind the withdrawn one, and a limit on how many sends may be foretold. It
must also keep lookups and preludes from running for a send that may never exist.

## The choice

Keep the stages in turn. Overlap buys little with the check that guards against a corrupt leader.

Early credit was the close call. On one host it saves 0.15 ms of the mix's p50, 0.1 ms of its p99 and
no CPU, so it should not raise a rate that CPU limits. At 1.5 ms it saves 15% of p50 and 10% of
p99, but the p99 gain vanishes when delays are rough, and about a quarter more calls are slow when a keeper
pauses. It looked like the design to finish for slower links, until forwarding beat it there.

## Forwarding

### The problem

On real machines a loaded round trip took about 3.5 ms, so a transfer's six were already over 20 ms. Writing the path out in
halves showed a detour, three times over. The second verdict on an entry is made on a follower, and went back to the
leader only to be sent somewhere else. And a receipt went back to the sender only to release a reply.

| Option | Round trips of a transfer | More packets for each | Built |
| --- | --- | --- | --- |
| In turn | 6 | | `--forward false` |
| The receipt goes to the client too | 5.5 | 1 | no |
| Early credit | 5 | up to 1 | prototype, `1dc97bb` |
| Both of those | 4.5 | up to 2 | no |
| Forwarding: followers complete proofs, and the reply travels with the offer | 4.5 | none | chosen, `0a907f1` |
| Forwarding and early credit | 4 | up to 1 | no |

Forwarding guesses nothing, so there is nothing to withdraw and no entity waits on another shard. The proofs are the same
two verdicts, given under the same rule.

### On virtual time

    twinrun-sim --time mix --round-trip-us 3500 --seed 1 [--rough] [--no-forwarding]

The cluster and the loads are those of [Reads](reads.md#method), but `idle` is 1,000 calls of the mix. Each figure is the median of
seeds 1 to 3, and each cell is without forwarding, then with it.

| p50 / p99 in ms | 0.08 ms | 1.5 ms | 3.5 ms |
| --- | --- | --- | --- |
| Idle `deposit` | 0.53 / 0.57, 0.51 / 0.54 | 4.8 / 5.0, 4.1 / 4.3 | 10.9 / 11.3, 9.2 / 9.6 |
| Idle `transfer` | 1.05 / 1.11, 0.97 / 1.02 | 9.6 / 10.0, 7.5 / 7.7 | 21.6 / 22.4, 16.6 / 17.2 |
| Idle `authorize` | 2.12 / 2.25, 2.05 / 2.17 | 12.1 / 12.5, 9.9 / 10.3 | 26.1 / 27.0, 21.1 / 21.8 |
| `deposit` in the mix | 0.94 / 1.19, 0.92 / 1.10 | 5.3 / 6.7, 4.6 / 6.0 | 11.5 / 14.8, 9.8 / 13.1 |
| `transfer` in the mix | 1.97 / 2.36, 1.86 / 2.21 | 10.6 / 12.7, 8.4 / 10.5 | 23.1 / 28.7, 18.2 / 23.4 |
| `authorize` in the mix | 3.10 / 3.54, 3.00 / 3.39 | 13.2 / 15.3, 11.0 / 13.0 | 27.8 / 33.2, 22.9 / 28.1 |
| The mix | 2.00 / 3.45, 1.89 / 3.29 | 10.7 / 14.8, 8.5 / 12.6 | 23.4 / 31.9, 18.8 / 26.8 |
| The mix, `rough` | 2.11 / 4.11, 2.10 / 4.36 | 17.5 / 31.9, 16.2 / 31.1 | 49.8 / 91.7, 44.0 / 78.7 |
| `pause`: calls over 30 ms | 463, 461 | 600, 532 | 1,046, 667 |

| For each call of the mix | 0.08 ms | 1.5 ms | 3.5 ms |
| --- | --- | --- | --- |
| Messages | 20.2, 22.0 | 19.4, 21.3 | 18.7, 20.5 |
| Packets: messages that leave together on one link count once | 14.3, 14.2 | 13.7, 13.5 | 13.2, 13.1 |
| Bytes | 3,263, 3,556 | 3,201, 3,598 | 3,161, 3,547 |
| Instructions, with the audit's, on seed 1 | | 448,000, 465,000 | |

Early credit's prototype, run again at 3.5 ms, gives the mix 19.6 / 28.1 ms where its own baseline has 23.4 / 31.7. When delays are rough
it gives 48.1 / 89.4 against 48.6 / 85.9, and in `pause` 1,006 slow calls against 1,030. So forwarding gains more in all three.

Rough delays take most of the gain at 1.5 ms. A leader used to go on with the quicker of two followers, and now waits for the one that it
asked. How long it waits, as a share of the time that the proof took, is the trade:

| Wait, at 1.5 ms | Mix p99, steady and `rough` | Packets, steady |
| --- | --- | --- |
| All of it, and at least 1 ms | 12.5, 31.9 | 13.6 |
| Half | 12.6, 30.6 | 13.5 |
| A quarter | 12.6, 30.0 | 13.6 |
| None | 12.9, 29.9 | 14.6 |

Half was kept, with a floor of 0.5 ms. Real lanes take longer turns than these, so a quarter would probably send more things twice.

### On one host

`TWINRUN_FORWARD=true twinrun bench --workers 12 --accounts 200000 --rate 100000 --seconds 6`, twice each way in turn, with the first
wait in that table:

| | Without | With |
| --- | --- | --- |
| p50, ms | 5.98, 5.86 | 5.28, 5.12 |
| p99, ms | 9.28, 9.28 | 10.69, 9.47 |
| p99.9, ms | 11.2, 12.9 | 24.1, 22.3 |
| Keepers' CPU seconds for each 1,000 | 0.105, 0.104 | 0.113, 0.110 |

The tail's cause was not traced. A follower dials a receiver with its first offer, which these short runs may show. CPU limits one
host, so forwarding was made the default only between machines. Choosing by the measured round trip was dropped, as a busy host's pings are as slow as a network's.

### On real machines

The simulator's packets are free, and real ones were not. At 120,000 a second forwarding took a tenth off p99 with 54 workers.
With 600 it put p99 at 148 ms against 87, and it lowered the peak by 17 and 23% ([the runs](release-figures.md#shapes-and-forwarding)).
So it is off by default everywhere. It stays as an option for links whose delay is distance and not queues, where only the
simulator has compared it.

### What it took to keep the promises

A client can now know of a commit before its leader does. Three things assumed otherwise.

- A backup promises every acknowledged commit, and copies the leaders' stores. It now first asks each leader to catch up.
- A recall said "still running" of any invocation that the leader had open. One whose end is in the log now goes through the log.
- A receipt can reach a leader that has not yet acted on the send. It is kept until then.

Seeds 20,000 to 39,999 passed, three in four of them with forwarding. In 11,765 a follower was late, in 14,742 the leader turned to
the other, in 2,921 errands were handed back, and in 1,260 a receipt was kept. Of three planted bugs, seeds caught a reply that does not wait
for its receipt (14 of 78) and a follower that vouches for anything (10 of 3,896). They missed a follower that does not wait
for its disk (0 of 4,000), which needs the leader's disk to be lost at that moment. A script now catches that.

### What remains

At 3.5 ms an idle `authorize` takes 21 ms, and the mix's p99 is 27. A p99 of 20 ms needs a steady round trip of about 2.5 ms or less.

- **A prelude and its turn in one exchange** saves nothing. The lead's events reach the others through the keeper, which is the same two
  round trips. Links between workers would save half of one, and every worker would need a link to every other.
- **The wait for a hot entity's run** is up to one round trip at the payer and one at the payee, and is most of the gap between the idle figure
  and the p99. Sending each run again with its successor would halve it, and double the work of the leader that has least to spare.
- **Early credit** on top of forwarding saves half a round trip, for its packet and all its costs above.
