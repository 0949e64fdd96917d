# One rule of seats for every size of shard

**The seats are not in the product.** The quorum as a value and the longer proofs are. The rest of this page describes [a patch](seats.patch), which was taken out again for [two stops at three replicas](#why-it-was-taken-out).

**The problem.** Three replicas stop after two overlapping faults, and the cure is five. But the rules were written for three.
"Two" meant enough disks for a commit, enough machines to check a result, and more keepers than can be faulty. A move needed its own steps
(Demote with a successor, Nominate, Undo) and its own kind of election, by three of four. A backup took any two holders for a majority.

**The choice.** A membership has seats, and `Quorum` derives every number from their count. A model that shared no code with Twinrun designed these rules, and found no failure in 220 million states.
The patch states them in the manual. This page has what changed on the way from that design to the code, and why.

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
  A voter that answers but is not level is not awaited. It was at first, and an independent reviewer (a model) saw that four seats then lasted for its whole lag, with no bound.
  To hold back `Add` until it is level would have let it block a drain, or needed another threshold.

## What three replicas gain and lose

- A move never has fewer than three voters, and a slow voter no longer has to step aside for it.
- Two quick restarts beside a rehearsal's disk stopped a scripted shard at a gap of 200 ms. None of 58 gaps does now. We did not find out why, so the stop may only be rarer.
- In a move the shard has four seats, and stops if any two keepers fail. With three zones the leaver and the newcomer share one, so the loss of one zone stops it, as does that of one machine in a move within it. The old steps bore both.
  By the rules, four seats last for about one sync, or for the second after which a slow voter no longer counts as level. They last longer while two of the three that stay are not level. None of this was timed. A `known_issue_` test of the model shows the stop.
- Without Undo, a shard waits for a voter that dies up to 150 ms before an absent one is vacated, even if the absent one returns. It always did if the death came just after.
- A cold start stops if its third supporter dies within one sync and a round trip of its vote. It always did if that one died before voting.
- Release 0.6 could leave two voters beside three standbys, for 0.3 s after a founding or a recovery with five holders. Its commits may be on two disks, so a membership that has voters, but too few to commit, needs every seat for a cold election.
  That does not help if the other three hold only the entry before, with five standbys, which looks like any cold start of five. So no shard may be moving at the upgrade.

## What was checked

| Check | Old steps | Seats |
| --- | --- | --- |
| The model checker's ordinary run | passes | passes: 6.8 million states with two to six seats, and long random runs from 17 starts |
| 1,000 fresh seeds of the simulator | 2 fail | 1 of those 2 fails: an inline payout that does not end |
| Sixteen pairs of faults on real processes, once each on a very busy host | 7 stop | the same 7 stop |
| The longest wait among the other nine, when all restart | 0.51 s, in a release build | 0.73 s, in a development build |

Nineteen planted bugs are new or rewritten, and the model checker catches each. Among them are three of five restarted keepers electing, two verdicts of five, a late voter and a broken pledge.
Three were not found by a search within two minutes, and have scripts. The searches of five seats leave out orders of events that look alike, and are shallow: one election, with one restart or up to two changes.
Forced recovery and splits with five seats have only scripts in the simulator.

## Why it was taken out

**A drain of a dead keeper stopped a shard for good.** `a_dead_keepers_shards_regain_three_replicas` hung once, on a busy host. One of four keepers was killed and drained, and no other process restarted.
A second earlier, one shard had moved away from the keeper that now had to take it back, and that keeper had deleted its replica. The leader added it as a fourth seat beside the dead voter, lost its quorum 70 ms later, and stepped down.
No election followed in seven minutes, although three of the four seats' keepers ran. The newcomer said that it waited for the dead keeper. So it probably did not count as the process that was listed, and a cold quorum of four seats is all of them. That is not traced.
Four seats with a dead leaver have no keeper to spare, so the leaver should perhaps lose its seat before the newcomer gets one.

**A move cannot bear the loss of one zone,** as described above, and the manual promises that a shard outlives a zone.

## Five replicas

The directory's own number of replicas is the cluster's setting, so the view needs no field. `Change::Resize` gives one shard two more or two fewer, and the balancer makes every shard follow the directory.
A zone counts for no more replicas than the shard can lose, which deals five as 2, 2 and 1, and three as before. No command or page offers five yet, and a keeper refuses `Resize` from every client. That lock is in the server's permissions, which the simulator does not use. A switch in the directory would have had to be the same on every replica. These parts are missing:

- **Followers do not repeat the count of votes.** They check only that there is one, which is a majority of three. A candidate that miscounts could lead five with two.
- **Founding and restoring** give three replicas, and nothing grows them afterwards. A forced recovery of the directory may take the setting back.
- **A stopping keeper** waits for an absent one to lose its seat, although five bear that. `safe-to-stop` refuses while any peer is down, and no status says how many faults a shard can bear.
- **`recover` has run at five only in the simulator,** with two survivors. If four old disks return after a recovery from the fifth, they are a cold quorum, and only the workers' fences stop them.
- **The simulator** draws five only with `--five`. Its script that loses commits, its rehearsals and its runbook assume three, and it does not yet strike two keepers on purpose.
- **Crews** ignore zones, and `twinrun dev` and the chart give keepers none.
