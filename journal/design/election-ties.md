# Elections that tied again and again

## The problem

After two of three keepers restart, a shard needs a unanimous election, which any second candidate spoils. All replicas enter a term
within one message of each other, waited the same time, and differed only by their turns. A voter that was third in the order and a restarted
keeper that was first had the same turn, so they tied in every term, with waits that had doubled to 4.8 s. Seeds 6071527, 6010442 and 6000128
failed `Progress` this way on 9782f52, and pass with the last option below applied to that commit.

## Options

The trial is `outage` in `testing/sim/tests/cases/elections.rs`: 12 shards, two restarts, and syncs of 200 ms to 2 s for 2 or 20 s, on one
disk or on all three. Each figure is the longest time from the fault's end until every keeper votes in every shard, over 135 runs.

| Option | 50 µs links | 5 ms | 15 ms | 40 ms |
| --- | --- | --- | --- | --- |
| 9782f52 (60 runs each, all disks slow) | over 60 s in all | in 57 | in 56 | in all |
| Distinct turns | 0.0 s | 0.1 | 0.2 | 4.1 |
| With a jitter as large as the wait | 1.3 | 1.9 | 2.5 | 6.9 |
| That, capped at 2.3 s, and no campaign before the term is on disk | 1.3 | 2.3 | 2.8 | 4.0 |
| Turns, jitter below the wait, time counted from the disk, and a shorter random wait after a tie | 0.0 | 2.2 | 1.7 | 3.6 |
| After a tie, a fixed order instead | 0.0 | 2.2 | 1.9 | 2.9 |
| **The same after a candidate whose log is behind** | 0.0 | 1.0 | 0.8 | 1.2 |

- Distinct turns alone do best on quick links, but 20 ms do not keep two candidates apart once three messages take longer. Nothing then
  stops a tie from repeating.
- Jitter made things worse, which was a surprise. It spoils the order that the turns give, and every failure costs a whole, longer wait.
- A low cap would stop elections altogether while one needed disk takes longer than the cap for a sync.
- A trace showed a second way to fail. A slow vote elects one candidate just after it has granted another's pre-vote. The second then
  deposes it, and is refused for its log. Whoever refuses knows at once that the term is lost, so it now acts on that as on a tie.

Jitter is kept for replicas that miss the other candidacy. With syncs of 3.9 s, the last of which ended 3.4 s after the fault, the longest outage
was 2.1 s beyond that.

## A side effect

The new turns shifted the founding by 20 ms, and `sends_that_double_are_slowed...` failed with 33,032 copies a second against a limit of 15,000. Over 24 seeds
that happened once with the new turns and once without. One of three shards never braked, as it passed on enough sends to keep its own backlog small.
A flooded shard now tells its senders.
