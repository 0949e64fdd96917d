# A vote belongs to a process, and membership is logged

**The problem.** The release knew three *seats*, each held by a name ([recovery](recovery.md)). That had three faults.

- Each peer listened to whichever process had last said hello under a name. Two processes could each get both answers, and
  end up heard by one peer each: two majorities.
- A restart waited for both peers, so one dead keeper plus any restart stopped a shard.
- `raft` was never ticked, and its commit index and snapshots were bypassed. It compared logs on one machine only.

The options were weighed by argument, and only the last was built (`0be78c3`).

| Option | Why not, or why |
| --- | --- |
| Use `raft` or `openraft` fully | Both assume that a node ID never forgets. A new ID for each start needs a quorum to add it, and after a power cut there is none. The second mechanism would again live outside the library. |
| Keep the recovery, and order incarnations (crash vectors) | Peers must store the vector. If both restart, each can learn from the other before hearing a different twin. |
| Demote a silent voter for commits only, and keep its vote | Then it can elect the other survivor and commit with it, and a restart from one peer is no longer safe. |
| Four voters during a move | Two verdicts would not be a majority, and a client could no longer check a commit by itself. |
| **Voters are incarnations; if too few are left, every node must vote** | Recovery becomes an election: the best log wins, and the others catch up as followers. There is no separate phase, and no second way to copy a log. |

## What the first sketches got wrong

These were found by working through orders of events before the code. Each is now a planted bug for the model checker.

- A unanimous winner could commit at once. But a clone's twin and one follower that lacked the new membership were still a majority
  of the old. So the term starts with no voters.
- Requiring *all* supporters to hold that entry made a power cut wait for an empty disk's whole copy. Only those that were
  listed before can take part in an old majority, so only they are waited for.
- With the candidate repeating the voter's comparison, a candidate that misjudges its own log still wins. Worse, its first entry
  then makes its log the best, and it wins the next term honestly. So the votes are in that entry, where the fault stays visible.
- A move as remove-then-add had no spare for three round trips. Making the leaver and its successor standbys in one entry lets the
  leader go back if the other voter dies.

Found by running:

- Undo first made the leader campaign at once. With a slow disk, the followers won without the undo, and needed that disk. The
  leader now replicates it, and starts a new term only if entries are left that the old voters cannot prove.
- Replicas used to learn of a new view from an epoch on every message. Without it, a restarted keeper kept an old view for seconds.
- A keeper whose view named only removed founders heard its peers, but had no address to answer. It now answers on their link.
- A leader began to count a follower's silence again at each of its own late wakes. On a starved host it demoted nobody, and a restart
  then stopped the shard. It now adds up the time for which it was awake.
- Two checks were vacuous until a planted bug showed it. The model never reached a clone's unanimous election, as two listed voters
  elected it by majority first. And in the script for a misjudged log, the sound follower always campaigned first.

**The price.** A keeper that was cut off for 2 s is not a spare until it has been promoted again. In the release it counted at once.

## One verdict for an entry

The release sent 8 bytes for each statement, and hashed each once on a follower and three times on the leader.
[Proofs](proofs.md) rejected a Merkle tree for its ten hashes a reply. Seals guard against accidents, so a plain sum does as well: a
wrong statement changes the total. A follower now sends 16 bytes an entry, and nobody hashes a statement again. A proof grows by 24
bytes: the sum of the rest, the history and the membership. The rest must come from the seals made when the entry was applied. Made
from the statement as it is sent, it would cover any damage to it.

## Telling a busy leader from a dead one

A timeout of 150 ms on the shard's own heartbeats made long turns into elections, and a quiet shard waited 600 ms. Keepalives on the
threads that read links now decide, and the shard's own timeout is a second. In the simulator a deposit ends within 150 ms of a pause,
a power cut or a partition, and within 60 ms of a kill. A lane that is busy for 600 ms keeps its lead.

A late wake of a lane cannot tell a stall from a long turn, so a thread that only sleeps measures stalls.

## The model

Modelling each message was not tried. A step is a request and its answer, on the real code. Even so, two elections, one change and
one restart gave 4.9 million states. Dropping spare votes, and steps that changed nothing, halved that. We guessed that the rest came
from the leader's count of rewinds, but resetting it saved under a tenth. So CI searches one election, and long random runs do the rest.
Those are our own loop, as stateright 0.31 could not rebuild the path of a run of its simulation checker here.

## Even leaders

Moving one leader at a time stops at loads such as 2, 1, 1, 0, where the idle keeper shares no shard with the busy one. A search for a chain
of hand-overs still left 24 shards on 6 keepers at 5, 4, 4, 4, 3, 4. A replica now moves first when no chain exists. With 12 or 24 idle shards,
growing from 3 keepers to any number up to 24 ends within one leader of even.
