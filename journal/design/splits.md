# Splitting a shard that serves

## The problem

Release 0.1 put an entity in shard `xxh3(entity) % shards`, so a number chosen at founding limited both size and speed. Its data must
stay where it is, and its rows for invocation IDs do not name their entity.

## Slots

One fixed number of slots cannot reproduce `% shards` for every count up to 4,096. So the hash first picks the founding shard as it
always did, and then one of 65,536 slots within it. A shard owns one range, and the map is a short list of splits.

## Moving the rows

| Option | Why not |
| --- | --- |
| Fork the store in place, as CockroachDB splits a range | Our store is hashed, not ordered, and has its own files for each shard. A fork needs new code in storage, in the simulator's disk and in recovery. |
| The child follows the parent's log as a learner | A second way to start a replica, beside the proofs that bind an entry to its shard. |
| Each replica copies its own rows locally | Replicas finish at different times, so the child has no log position at which they all agree. |
| **Send the rows on the ordinary stream between the two shards** | Chosen. It is ordered, proven and taken once, so every step is a log entry and recovery needs nothing new. It costs one pass of the rows through a log. |

The leader lists the keys, and the replicas read the values. A faulty leader could leave a key out, so the list must add up to the
store's sum.

## Keeping sends in order

| Option | Why not |
| --- | --- |
| The child inherits a copy of every stream | Positions then have gaps on both sides, and a gap is how a receiver detects lost commits. |
| The parent relays for ever | A hop more for each split, and the parent stays the bottleneck. |
| **Each shard marks the end of its sends for the moving slots** | Chosen. The price is that a handover needs a leader for every shard. |

## What went wrong

- A leader stepped down as soon as it had applied the handover, to reload its state. With no fit successor the entry had not left
  yet, so the next leader lacked it and did the same, for ever (seed 7003396 on e055b0d). It now stays until the entry commits.
- The child was placed on its parent's keepers even if one of them was dead.
- A directory that lost commits forgot a split that the shards had begun.
- Balance failures after lost commits (seed 79 on 38b4051, and others) looked like a credit that was never made. They were the
  audit's: it took an opening read that had been put off for an empty account.

## Planted bugs

| Bug | Seeds that failed |
| --- | --- |
| Rows that change during the copy are not sent | 8 of 48 |
| The parent releases before all have rerouted | 2 of 321 |
| The child adopts before the parent's sends are taken | 0 of 1,500. A table test in `split/tests.rs` catches it |

## A keeper that is down, and cancelling

A new shard is founded by a unanimous election. With a keeper down it had no leader, and readiness and backups counted it like any other shard. They
now leave out a child that has not started, whose parent has sent it nothing. Refusing such a split instead would not cover a keeper that dies a moment
later, and founding with two keepers would give up the argument that a shard is founded only once.

These options for cancelling were weighed, and only the last was built.

| Option | Why not |
| --- | --- |
| Delete the child, and give its number to the next one | A keeper that misses both views takes its old replica for the new shard's. Old proofs and stream positions would be valid again. |
| Retire the number | Cursors, backups and the slot map all count on shard numbers with no gaps. |
| Let the directory decide alone | Only the parent's log knows whether other shards have been told to reroute. |
| **The parent decides, and the child stays as a spare** | Chosen. No replica is deleted, and streams go on. It costs one idle shard until the next split. |

A spare must not pass stale rows to its next parent: a timer or an effect that has since ended would come back. So every split now starts with a
claim, at which the child deletes all that it has inherited, by a list that must add up to its store. Each new leader of the parent claims again, which
costs a round trip and a pass over what was copied, and leaves one path for a first attempt, a later one and a failover.

Three messages could come late, and each names what it answers: the child's answer names the claim, the parent's report names the view that was
cancelled, and the parent stores that view's version so that a leader with an older view does not begin again.

Since 0.5, [a fork](splits-by-fork.md) has taken the place of the copy and the spare.
