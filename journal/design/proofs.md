# One path for everything that leaves a shard

**The problem.** No single keeper may decide a reply, a read, a send, a receipt or a claim. The
starting design had three mechanisms for that: verdicts on log entries, a read index that a second
replica confirms, and a scrub that compares replicas. Each needs its own messages, its own timeouts
and its own answer to "what if the leader changes now?".

This was decided by argument before any code, so the options below have no measurements of their own.

| Option | For | Against |
| --- | --- | --- |
| Read index, confirmed by a follower | A read waits for no sync. | A second protocol. The follower must evaluate the read at exactly the leader's index, so it needs old versions or must stall. |
| One verdict for each entry, with a Merkle path for each reply | 8 bytes a verdict for a whole entry. | About ten hashes more for every receiver, on every reply. |
| **Reads are log items, and each thing said gets its own verdict** | One mechanism. | A read costs about 40 bytes of log and waits for a sync. A shard whose disks are full cannot be read. |

The third was chosen, and two things fell out of it.

- A replica gives a verdict only on an entry that it has synced, and only in that entry's term. Two
  such verdicts are a majority, so a client checks *commitment* for itself, and the state machine
  never looks at Raft's commit index.
- A store takes only rows whose digest a second replica has vouched for, and its head keeps that
  proof with an order-free sum of the rows. So a snapshot, a backup and the scrub can each be checked
  alone, with no peer at hand.

**What it cost.** At 60,000 invocations a second a read's p99 was 7 to 8 ms, against 9 to 10 ms for a
deposit. With the data in memory, where a sync is free, it was 4 to 5 ms.

**What we got wrong.** The simulator found each of these; see `simulation.md`.

- The empty entry with which Raft begins a term had no seal, and one flipped bit forked a log.
- A replica could insist on a snapshot at an index that only it had ever proven, and wait for ever.
- The answer to an inline effect was dated by the leader's clock alone, which could push an entity's
  time an hour ahead for good.
