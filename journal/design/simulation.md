# Simulation, and the checks behind it

## The problem

The promises concern orders of events that real processes reach about never: a disk lost in the
middle of another replica's recovery, or one flipped bit in one particular message. They had to be
reached by the thousand, and each failure had to come back on demand.

## Checking a history

A general linearizability checker searches for an order, which is exponential in the number of open
calls. It was not tried: a hot account has a thousand open at once. Every reply and read here carries
a version, so the order is given and the check is a sort.

The catch is commits that no client sees: credits, refunds and repairs. Fitting them to the gaps
between known versions is subset sum. The check bounds their count and their sum by what must have
ended and what may have begun, and the closing balance is exact. Building 20 million transfers and
checking them twice took 170 s and 9.8 GB on a busy machine.

## What the simulator found, and what it took to find it

The first version had crashes, partitions, lost disks and the injected corruptions. The keeper passed
1,992 of its first 2,000 seeds, and all of 10,000 after two fixes. That was too good. The count of
logged paths showed why: `false_match` had fired in 1 seed of 2,000, and no replica had ever repaired
its log or rechecked itself. Each later addition found something that the one before could not.

| Added | Failing seeds | Cause |
| --- | --- | --- |
| the first version | 4 of 2,000 | A keeper back on an empty disk led with an old view, took a worker that was missing from it for dead, and fenced a live sender. |
| | 4 of 2,000 | With exactly two crews, one quarantine made the next divergence hold its entity for ever. |
| garbled messages | 3 of 1,000 | Recovery took any term from a peer, and Raft overflowed on the last one. |
| deployments, a check on false alarms | 14 of 3,000 | A dispatch reached a worker that had restarted with another build, and cost a retry. |
| a check on who is struck, flipped bits | 7 of 3,000 | Tapes in a dispatch had no seal, so a keeper's flipped bit struck a sound worker. So did a repeated dispatch, which the lead ran twice. |
| | 12 of 3,000 | A flipped bit in an entity's name was answered with 400. |
| | 6 of 5,000 | A pong had no seal. A flipped machine broke the rule on retries, and a flipped incarnation left effects unknown. |
| | 1 of 5,000 | A leader whose clock had just jumped fired a timer early. |
| flipped bits between keepers | 8 of 4,000 | A leader built proofs from verdicts that it had not checked, and offered one send with a bad proof until the next election. |
| | 1 of 4,000 | The codec ignored trailing bytes, so a flipped tag made one reply into another. |
| | 1 of 4,000 | A prelude's recorder was blamed for a tape that the lead had cut short. |
| more seeds | 3 of 16,000 | The one replica that had proven an entry lost its store, and the other two waited for a snapshot that only their own election could produce. |
| | 2 of 16,000 | The same wait, for a snapshot at an index with a flipped bit. |
| splits with 300 legs | 11 of 16,000 | Offers that a crowded receiver dropped came back only every 2 s. |
| more seeds | 2 of 20,000 | Refusals and lists of claims to forget had no seal. |
| | 2 of 20,000 | A leader an hour ahead dated an inline effect's answer, which moved its entity's time on for good. |
| moving shards | 1 of 18,000 | **A lost commit.** A move decided on an old census committed just after another replica lost its disk, and the old holder deleted the only copy. A live holder now hands over its log first. |
| backups | 1 of 1,500 | Damaged markers each started a cut, and echoed for ever. |
| more seeds | 1 of 30,000 | The empty entry that begins a term had no seal, and a flipped term forked a follower's log. |

None of these gave a wrong commit. The lost one needed a disk to fail within two seconds of a move.

## Wrong guesses

- For the two-crew cluster, the first fix was never to quarantine below two crews. It passed 10,000
  seeds, and broke the tests that want a corrupt worker out of a small cluster. A retry now borrows
  the quarantined machine instead, which is safe because its work is compared like any other's.
- Bits flipped between keepers were at first left out, as "Raft's own counters". Let in, they broke
  nothing in Raft and several things around it.
- The forked log was first taken for a damaged acknowledgement, and commit 67d51e9 added a message
  that asked the leader to probe again. The seed still failed, and the message was removed.
- Three failures were the simulator's. Its audit retried so slowly that it used up its own deadline,
  and it once left the bank paused. Its nondeterministic handler answered with one digit, and a corrupt
  worker turned its own 5 into its partner's 6. The answer is now 64 bits wide.

## Cost

A profile of the seeds is flat, with no function above 6%, so nothing was tuned. Messages travel as
values and are encoded only to be measured or damaged.

## A holder that left while its peer was dead

The handing over of a log had a hole that the seeds missed, as the nemesis always brings a dead keeper
back. The real-cluster test of draining a dead keeper found it, by hanging in one run of four. The keeper
was killed, its last census stayed fresh for 2.5 s, and in that time the steward told another replica of
the same shard to vacate. That one left its group and waited for the dead peer, so one crash stopped the
shard for good.

Having the steward withdraw the order would not do, as the stopped shard can be the directory. The holder
now leaves only after both peers have answered, and stays if they do not have its log within 2 s. A crash
between its resignation and the filling of the seat still stops the shard until that keeper is back.

## What 100,000 seeds found

The first complete run, at `d6e8025`, failed 4 seeds. None gave a wrong answer; in each a replica
stayed out for good. An earlier, unfinished run had failed one more.

| Seeds | Cause, as read from the trace | Fix |
| --- | --- | --- |
| 15,593 | A source that had restarted served another snapshot under the same session, and was blamed for the mixture. | The receiver requires one head throughout (`d6e8025`). |
| 27,562 | A damaged acknowledgement made the leader think that a follower held more than it did. The follower then refused every heartbeat. | A silent follower is probed afresh (`00f1a67`). |
| 71,693 and 91,853 | A replica that had left its seat could not tell the directory. Announcements of leaders had been damaged, and one with too high a term outranks all later ones. We did not trace the wrong route itself. | Announcements are sealed (`00f1a67`). |
| 66,066 | A replica lost its store and took the first entry of its log, which was uncommitted, for its base. No snapshot of that can exist. | The base entry stays on disk (`00f1a67`). |

Only the first fix leaves its seed's history unchanged up to the failure. The others change the run
from early on, so that those seeds now pass shows little. Each has a script in
`testing/sim/tests/cases/stragglers.rs` that fails with its fix taken out.

The last cause remained possible if a store was lost between a snapshot and the next commit, as a log
that starts from a snapshot has no base entry to keep. A script showed the stall. Such a log now begins
with a marker of the snapshot's term and index. Dropping the log instead would also have ended the
stall, at the price of a copy of entries that might be needed.

The same 100,000 seeds then passed at `00f1a67`.

## Two seeds that fail with no bug in the system

Both are from 100,000 seeds at `fc8228c0`, and both still fail. Each cause was confirmed on a patched copy of the simulator.

| Seed | Cause, as read from the trace | It passes if |
| --- | --- | --- |
| 90075767 | The directory had moved to a keeper that was no founder. After a power cut of all keepers, a founder came back empty. The simulator starts such a keeper from the founding view, and drops its messages to any keeper that this view lacks. So its vote never reached the only candidate that could win. A real keeper takes a peer's view before it starts, and answers a caller that its view lacks. | The simulator does either of those. Real processes were ready again after each of three such restarts. |
| 90084479 | A recovered shard had forgotten another's split, and addressed two new credits to the parent, which had been recovered too. The child [parked them for an operator](../bugs/splits/forwarded-send.md), as it is meant to. The audit's operator does not take that step. | Both sends are retried. The books then balance. |
