# Finding several bad workers at once

## The problem

With 3 corrupt workers of 6, at 2 copies and 2,000 calls a second, about 2,340 invocations were rejected in every 5 s, with no end.
Of 59 decided analyses, 49 called the handler nondeterministic, since three quarters of the witnesses had to agree and the corrupt
workers were among them. The other 10 gave all three workers strikes, but the cap of a fifth allowed one quarantine.

## Options

These were weighed by argument, and only the last was built.

| Option | Why not |
| --- | --- |
| Ask for half of the witnesses | A handler that goes wrong in one run of ten spares half of them in a few rounds. |
| Dismiss a witness that contradicts itself, and count 24 replays again | That handler passes 24 replays 8% of the time, and each dismissal gives it another try. |
| Dismiss only a witness that is never right | Machines that are wrong half of the time still shield each other. |
| Give each machine a test program with a known answer | A bad core fails on particular code and data, so it would pass. |
| Replay until chance cannot explain who was spared | chosen |

A handler's randomness treats all machines alike. So if one machine has gone wrong k times and w others never have, chance explains
that once in (w + 1)^k times, whatever the handler's rate. The bar is the old 2^24, times 2^12 because the witnesses are picked with
hindsight. Both k and w can be counted in the evidence as it was already stored, so the directory's replicas apply the same function.

The three quarters are gone. So is the choice of trusted witnesses, with its second draw for machines on probation.
When several machines have gone wrong, each now needs conclusive evidence, where one fault used to do.

## What replays cannot tell

A handler that reads its host does not treat machines alike. If it has one outcome on two hosts and a different one on each of the rest,
it looks just like stuck memory cells in the rest. So such machines must not outnumber the witnesses, and conclusive evidence stops at
half of the pool. The fifth stays for other strikes, which a rarely nondeterministic handler can earn.

The first test expected 7 stuck machines of 15 to be found in 2 s, and only 5 were. The rest waited out the 10 s for which a finding
against the handler shields machines, as one sample of the pool can have more stuck machines than sound ones. Letting conclusive evidence
through that shield would give a handler that reads its host four lucky draws a second, so the shield stays. It never covers machines that go wrong in several ways.

## Results

Real processes, a dev build on four cores of a loaded host, and `flip_write` on every write. Times count from the injection.

| Corrupt, workers, copies | Quarantined in every view after | Rejected in all | The last after |
| --- | --- | --- | --- |
| 3, 6, 2 (three runs) | 0.22, 0.26 and 0.27 s | 99, 79 and 52 | 0.23 to 0.27 s |
| 3, 6, 3 | 0.43 s | 125 | 0.43 s |
| 4, 6, 2 | 0.60 s, for three of them | 595 | 0.72 s |
| 1, 6, 3 | 0.13 s, and 0.20 s before the change | 0 | |

The second and third rows leave fewer than two sound crews, so a diverged send has no fresh crew for its retry. Their audits failed
on credits that had not committed.

## What testing changed

**A static set cost half of the pool.** A handler that iterates over a static `HashSet` of three numbers has one of six orders in each process.
On 6 sound workers, the second such set that was tried got three of them quarantined. Replays cannot tell that from three machines with stuck
cells, and the handler is much the likelier. So only evidence with three different wrong outcomes now passes the cap of a fifth. In two more runs,
of 16 and 14 sets, one machine was quarantined. The price is that stuck machines past a fifth are only struck and avoided, under an alarm.
Giving them no strike would spare that one machine too, but two stuck machines would then stay in crews for good.

**Rare faults never became conclusive.** An analysis gave up after 24 clean rounds, which come long before 18 faults do at a rate of 3%.
With 3 of 6 workers at that rate for 20 s, 415 reports blamed the handler and one worker was quarantined. Each wrong replay now buys 24 more rounds.
The same run then had 2 such reports, and all three were quarantined. At 1% in the scheduler's rig, the last of the three was still not quarantined after an hour of light load.

**An analysis could replay for ever.** If one of two witnesses died, no evidence could pass its check, and the wrong outcomes kept the analysis open. It now ends undecided.

The test of a bad batch no longer expects stuck machines past the cap to be quarantined, as that would contradict the rule above. It requires instead that no crew diverges once they are found.
`known_issue_stuck_machines_past_a_fifth_are_quarantined` keeps the first demand, and is expected to fail.

## The shield named the wrong cause

An independent tester (a model) twice saw one corrupt worker's divergence reported as a nondeterministic handler. The first guess was an overloaded host, where a second machine gives another outcome and 24 quiet rounds then blame the handler.
That did not show in 700 seeds of the simulator, nor in 3,000 of the scheduler's rig, with one corrupt worker among pauses, kills, skew and lost messages. Sixty of those are now a test.

The shield does show it. For 10 s after a finding against a handler, replays that accused one machine were reported as the handler's doing, on the argument that a handler can pass its replays by luck. But the earlier finding may have come from two machines that were corrupt alike.
The replays cannot tell which, so the report now says `undecided`, with that reason. The machine is struck once the shield has ended, as before. The testers' logs were lost, so it is an inference that they met this.
