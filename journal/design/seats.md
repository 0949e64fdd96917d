# One rule of seats for every size of shard

**The problem.** Three replicas stop after two overlapping faults, and the cure is five. But the rules were written for three.
"Two" meant enough disks for a commit, enough machines to check a result, and more keepers than can be faulty. A move needed its own steps
(Demote with a successor, Nominate, Undo) and its own kind of election, by three of four. A backup took any two holders for a majority.

**The choice.** A membership has seats, and `Quorum` derives every number from their count. A model that shared no code with Twinrun designed these rules, and found no failure in 220 million states.
[The manual](../../docs/internals/replication.md) states them. This page has what changed on the way from that design to the code, and why. [Five replicas](five-replicas.md) has the feature that rests on it.

## Proofs

A proof's size is its number of verdicts, so it needs no field. Two are sealed and stored byte for byte as before. Any other number follows a keeper's ID of zero, and each verdict seals it.
A proof is still copied by value and allocates nothing. It takes 104 bytes in memory, where it took 80. Its cost in instructions was not measured.

| Rejected | Why |
| --- | --- |
| A new type, chosen by the entry's version | Proofs lie in heads, headers and rows that have no version of their own. |
| Mark a long proof by naming one keeper twice | Old logs may hold such a proof as a void item, which must still decode. |
| Store the sum of the verdicts | It saves 16 bytes, and is harder to explain. |

## Pledges in place of tombstones

A cold quorum of three is every keeper. If all had to sync the winner's entry, a cold start would wait for an empty disk to copy the shard. The design had that keeper sync the entry's ID as a tombstone.

| Option | Against |
| --- | --- |
| A tombstone on disk | A new record in the log's files. It outlives an election that is later dropped, and then refuses every log until a forced recovery. |
| Wait only for the processes that the old membership listed, as before | Fill now seats a process that was never named, so a log that the winner lacks may list any of them. |
| **A pledge in memory** | It needs the rule about [pairs](../bugs/keepers/two-voters-and-a-clone.md), which the old steps needed too. |

A majority of disks already shuts out every cold rival. Only a majority of listed processes remains, and a process that restarts is not listed. So memory is enough.
A replica whose pledge has outlived its leader takes a new incarnation at its next campaign. A keeper whose disk is outvoted pledges too, as it is the one whose word no quorum needs.

## What the simulator added

- **Relist.** The design filled a seat with a new disk in one step. That entry fences the old disk, and only the leader and the newcomer had to hold it. After three disks were moved in turn, the three originals
  elected a leader and gave an old balance. The old steps had prevented that by accident, as both other voters held the nomination. A new disk is now listed as a standby first.
- **Every step waits, and none leaves too few voters.** The design let Vacate go at once. That helps nobody, as it only takes quorums away, and the lineage takes any voter for a sign that an election is permanent.
- **A leaver goes only once all that stay have synced the step before.** Otherwise a keeper that had just died still looked well, and the shard ended with two voters. Undo used to mend that.
  A voter that answers but is not level is not awaited. It was at first, and an independent reviewer (a model) saw that the move then lasted for its whole lag, with no bound.
  To hold back the move until it is level would have let it block a drain, or needed another threshold.

## The first landing was taken back

The design made a move an Add and then a Remove. Three replicas lost two things by that.

### A drain of a dead keeper stopped a shard for good

`a_dead_keepers_shards_regain_three_replicas` hung once, on a busy host. A second earlier, the shard had left the keeper that now had to take it back. That keeper had deleted its replica, and the membership still listed the old disk as a learner.
A new disk must be listed before it votes, so Add gave it a *vacant* fourth seat. The leader's check let that pass, as "a vacant seat comes and goes however the voters are doing". That is true of a third seat, but a fourth raises the majority from two to three.
With the leaver dead, two voters were left. The leader could not secure the entry, and so could not fill the seat. A cold quorum of four seats is all of them, so no election followed.

The first guess was that the newcomer did not count as the process that was listed. It did, but only as a standby.

Now Relist also lists a new disk for a learner, which changes no quorum. Add refuses any seat but the third that would begin vacant, and the leader's check exempts only steps that raise no majority.
`a_dead_keepers_shard_returns_to_a_keeper_that_has_just_deleted_it` scripts the case, and `vacant-fourth-seat.patch` plants the old rule.

### A move could not bear the loss of a zone

With one replica in each of three zones, the leaver and the newcomer share a zone, and four seats need three. Five are no better off: a zone can have three of their six seats.

| Option | Loses the zone of both | Loses one that stays | Also |
| --- | --- | --- | --- |
| Add, then Remove | stops | serves | |
| The leaver goes first | serves | stops, for four syncs | Five then have four seats, and stop with a zone of two. |
| The old steps | serves | serves | They need Undo and an election by three of four, and exist only for three. |
| Joint consensus, with an old and a new side | serves | serves | A proof counts verdicts and cannot say "a majority of each". A cold election would have to keep both sides. |
| **Add with a mark on the two, then Remove** | serves | serves | |

For a move, the joint quorums are those of the plain four or six seats, and one more: a majority at rest, all among those that stay. So the mark, `Role::Sharer`, changes one function, `has_majority_in`.
Proofs, cold quorums and backups still see plain seats, whose quorums meet the extra one. The price is that the extra quorum proves nothing. If it has to act alone, it ends the move and begins a new term, which takes about 0.6 s.
It is a majority only of the two memberships beside it, so the removal of a sharer is the only step that may follow. That step can also go backwards, which does the work of Undo.

A change of size has no such trick: two newcomers and one old voter would be a majority of five, and miss a majority of three. It passes through four plain seats. So the leader waits until both newcomers are level, and that state lasts about one sync.

## What three replicas gain and lose

- A move never has fewer than three voters, and a slow voter no longer has to step aside for it.
- Two quick restarts beside a rehearsal's disk stopped a scripted shard at a gap of 200 ms. None of 58 gaps does now. We did not find out why, so the stop may only be rarer.
- Without Undo, a shard waits for a voter that dies up to 150 ms before an absent one is vacated, even if the absent one returns. It always did if the death came just after.
- A cold start stops if its third supporter dies within one sync and a round trip of its vote. It always did if that one died before voting.
- Release 0.6 could leave two voters beside three standbys, for 0.3 s after a founding or a recovery with five holders. Its commits may be on two disks, so a membership that has voters, but too few to commit, needs every seat for a cold election.
  That does not help if the other three hold only the entry before, with five standbys, which looks like any cold start of five. So no shard may be moving at the upgrade.

## Followers count the votes

One vote is a majority of three, so followers only checked that there was one. A candidate that miscounted could have led five with two. The design added each voter's disk and incarnation to its vote, which is a stored format.
Instead an append shows, with each uncommitted election, the membership that came before it, and the follower counts the seated nodes. That is as much as it could check at three.
A replica drops its own log from an election that fails this check, so the check must pass every election of an older release. It leaves out three seats or fewer, forced elections, and the two voters beside two standbys of an old move.

## A planted bug that the searches no longer catch

`model-second-vote.patch` lets a restarted replica vote again in its stored term. That is now harmless by itself. A restarted process counts only in a cold quorum, for which it must have given a pre-vote, and it gives none for a term that it already has.
The rule stays as a second guard, and a script checks it directly.

## What was checked

The searches of five seats leave out orders of events that look alike, and are shallow: one election, with one restart or up to two changes. The long random runs leave out nothing, and begin from 21 states.
Among the planted bugs are three of five restarted keepers electing, two verdicts of five, a late voter, a broken pledge, and one sharer counting as its seat.
