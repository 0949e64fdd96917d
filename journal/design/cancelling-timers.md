# Cancelling a timer

## The problem

A timer always ran. 450,000 card holds that were voided left 450,000 timers in every replica's memory for a week, and each then cost a commit that did nothing.

## The choice

The options were settled by argument, and only the chosen one was built.

| Option | Verdict |
| --- | --- |
| The ID is the timer's key | A handler does not know its commit's time or log position. A key made of the ID would lose the order of timers that are due together. |
| A tombstone for each cancellation | It leaks if the timer has run, and frees nothing. |
| **A second row for each timer, by entity and ID** | Chosen. Only an entity's own timers pay for it. |

A timer that has fired is a send on its way, and a capture that races with its hold's expiry is the very case that users cancel for. So the second
row lives until the send ends, and replicas leave out a timer that has lost it. That would void any steps that a crew ran after it on its result.

Running every timer alone prevents that, but makes 10,000 timers of one entity 10,000 round trips. Instead a timer starts only when its entity has no
run under way, the leader looks whether it is cancelled, and a crew stops its run before a timer if an earlier step has cancelled any. So a hot entity's
runs do not overlap while one of its timers is due. That cost was not measured.

A cancelled timer whose handler no build has any more would never get a logged turn, and so would stay parked for ever. Parking such a timer ends it instead.

## Measured

The cards example made and voided 450,000 holds on 5,000 cards, with three shards, in the dev profile. Each build ran three times in turn, on a new cluster whose keepers began at 30 to 32 MB.

| Build | Anonymous resident memory of the three keepers, MB |
| --- | --- |
| `void` leaves the timer | 514 514 542; 514 482 482; 484 514 482 |
| `void` cancels it | 386 354 354; 322 354 354; 354 354 354 |
| `hold` sets none | 354 354 354; 322 354 354; 354 354 354 |

So cancelled timers cost nothing that shows, and a waiting one costs about 350 bytes with its two rows. The 354 MB looked like a leak until the last build showed that 900,000 commits take as much.

In one run that made all the holds first, the keepers reached 578 to 612 MB, and stayed there through the 450,000 voids, which left no timer listed. Resident memory does not fall after such a peak.

With `--diaries`, 3,000 seeds passed, and the first five caught each of the planted bugs `timer-same-run`, `timer-chained` and `timer-fired`.
