# Comparing the senders of effects

## The problem

With a bank that refused 5% of 2,400 payouts a second, the coordinator accused sound workers 50 times in 5 minutes. It tested a sender's last
8 attempts against everyone's last 64, at a fixed level of 0.001, on every failure. That is 120 tests a second, so false alarms were
certain. They also did harm: once half the workers are avoided nobody else can be, so a really bad sender could stay in.

## How the options were measured

A scratch program fed `Senders` with independent outcomes, each from a random worker. "False" counts accusations of sound workers while the bank refuses 5%. "Cold"
is the share of 2,000 runs that had one in a coordinator's first 5 minutes, or 10 s at 2,400 a second. "Out" is the share of 300 runs
in which a worker that spoils everything was accused within 5 s. There are 6 workers unless the heading says otherwise.

| Option | False a day: 10/s, 2,400/s | Cold: 10/s, 100/s, 2,400/s | Out: 10/s with no refusals, 10/s, 30/s, 2,400/s |
| --- | --- | --- | --- |
| Release 0.2 | 202, 27,000 | not measured | 100%, 96%, 100%, 98% |
| A. Fisher's test over the same span of time, at 0.01 divided by the last hour's failures | 0.39, none in 2.3 h | not measured, not measured, 4.2% | 98%, 70%, 100%, 100% |
| B. A, stricter for evidence gathered in under 2 s | 0.34, none in 11.6 h | 2.9%, 3.0%, 0.05% | 98%, 70%, 100%, 100% |
| C. A, twice as strict for each attempt over four that the sender made in 4 s | not measured | 1.6%, 0, 0 | 98%, 60%, 100%, 100% |
| D. C, and a peer's recent failure counts as 60 tests to come (chosen) | 0.14, none in 5.8 h | 0.3%, 0, 0 | 98%, 60%, 100%, 100% |

A's bound held in the long run, and it failed at the start: the levels 0.01/1, 0.01/2 and so on add up to ten times an hour's share within
minutes. B was the wrong cure, as a busy cluster with many workers also has long spans. The seeded tests caught it at 100 a second. What says whether
evidence is cheap is the sender's own rate, which C uses. D removes the rest of the cold start.

## What was rejected on paper

- **Comparing with the peers' long history.** It needs fewer failures, but when an outage begins, one time in 36 the first three failures are one worker's.
- **Counting the failure that caused the test.** That understates the chance by about the number of workers, so it is worst in large clusters.

## The cost

At low rates the two goals conflict. At 10 payouts a second a worker sends about 8 in 5 s. With 5% refusals, four failures in a row happen
by chance five times a day, so no test can act on four and be quiet. A bad sender now spoils 4 payouts where it spoiled 3, or 8 where it spoiled 4 among
refusals. With 15 workers and 10 payouts a second, it is out within 5 s in 50% of runs, and was in 81%. Steering effects to a suspect would
gather the same evidence sooner, and has not been built.

## On real processes

A local cluster of 6 workers, on an overloaded host, made payouts for 45 s, of which the bank refused 5%. Release 0.2 made 854 a second and accused sound workers 5 times.
Option D accused none, in runs of 710 and 1,167 a second. In the second, a worker then restarted with a bank that answers 403. It spoiled 23 payouts within 0.3 s, and none in the next 20 s.
