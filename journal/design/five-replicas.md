# Five replicas

**The problem.** Seven of sixteen pairs of faults stopped a shard of three until a keeper returned. [The seats](seats.md) let a shard have five. This page is about how an operator gets them.

## Full replicas, and no witnesses

Three replicas and two witnesses would store less. But two dead replicas would leave one machine that cannot prove anything, and a second kind of replica would touch snapshots, splits, backups and the balancer.

## Where the number is kept

| Option | Against |
| --- | --- |
| A field of the view | A new part of the view's encoding, and a revision to settle races. The field and the placements could disagree for ever. |
| **The directory's own number of replicas** | The command must choose the directory's two keepers, and wait while the directory moves. |

The command orders one `Change::Resize`, for the directory. It names the placement's epoch, so a late copy is refused. The balancer then makes every shard follow, and both choose keepers by `View::deal`.
A forced recovery of the directory goes on from the newest view that any keeper has, so it keeps the number.

The design founded and restored three seats, and then grew. Founding already needs every holder, so five are simply founded as five, and the first commit is as safe as any.

## What running it showed

- **A crowded disk stopped the change for good.** The first version gave no replica to a disk that was over 80% full, as for a move that only evens out load. With five keepers there is no other choice, so the command waited and gave no reason. An operator has asked for this, as for a drain, so such a disk is now only the last choice.
- **Going back to three must not need five.** A shard at first changed its size only while all its replicas voted. An operator who has lost two machines for good is the one who most wants three, as three survivors of five cannot all restart at once.
- **A keeper that had just died was chosen to stay.** A census counts for 2.5 s, so a test on real processes that killed a keeper and at once went back to three hung in 2 of about 20 runs, until that keeper was given up after 120 s.
  A shard that split meanwhile passed the dead keeper on to its child. The balancer now lets every census from before the order expire first.
  No choice can rule out a death just after it, so a shard that shrinks also keeps a leaver in place of a keeper that has failed.
- **The simulator's empty disks have the founding view.** Four of them can include all three first holders of a shard, which then found it again. A real keeper with an empty disk has no view, so at five the lost disks are given the newest one.

## How many faults a shard can bear

It is the voters that work, less a majority of the seats. The leader names the voters that fail it, and the client also strikes out those that do not answer it, as a quiet leader takes 0.4 s to miss one.
`safe-to-stop` overlooks a peer that is down if the shard has one to spare. It does not overlook one that is catching up, or a rolling restart would have two keepers out at all times, and five would be no safer than three.

## Crews and zones

Crews are drawn afresh from whichever workers answer, so the loss of a zone needs only enough workers outside it. Spreading each crew over zones would make every crew fail with any zone, and add a round trip between zones. So `status` warns instead.

## Measured

`fault-pairs` gives the longest wait for a deposit under light load, on real processes. These are single runs of a development build on a very busy host.

| Keepers | Pairs of faults that stop service | The longest wait |
| --- | --- | --- |
| Three replicas, before this work | 7 of 16 | until a keeper returns |
| Five replicas on five keepers | 0 of 16 | 0.48 s, when all are killed and one stays dead |
| Five replicas on six keepers | 0 of 16 | 0.48 s, when all restart |

A zone of two that is lost while a third keeper restarts is three faults, and stops the shard as designed.

The rest ran the `halvard` mix with a few tens of thousands of accounts, on five keepers and one busy host, in an optimised build.

| At 40,000 a second, two runs each in turn | Three replicas | Five |
| --- | --- | --- |
| Keepers' processor time for each invocation | 204 and 203 µs | 243 and 242 µs |
| All processes' | 317 and 316 µs | 348 and 351 µs |

So five should commit about 84% of what three do where the keepers are the limit. The highest rate itself was not measured.

| At 50,000 a second with five replicas, one run each | Failed calls | The slowest call |
| --- | --- | --- |
| Two keepers are killed | 0 | 117 ms |
| A zone's two keepers and five workers are killed | 0 | 84 ms |
| The same are frozen | 0 | 244 ms |

`twinrun chaos --replicas 5 --keepers 6 --atomic` ran for 150 s while the size changed four times, and found no violation in 235,000 answers. Nothing has run at 120,000 a second, or on separate machines.
