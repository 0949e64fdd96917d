# What a move does to elections

Three faults of [logged membership](replication.md) showed only while a shard moved. The simulator had spared moving shards
every disk fault, and the model had never deleted a replica.

## A keeper that a shard returns to

**The problem.** A unanimous election trusts that all nodes but one remember their logs. A keeper that deletes its replica forgets
on purpose. With the shard on its way back to that keeper, one old disk and the empty replica elected each other, and a balance of 150
read 100. A scripted run showed it on the first seed.

| Option | Why not, or why |
| --- | --- |
| Never count a replaced disk in a unanimous election | One lost disk and a power cut would stop a shard for an operator. |
| Keep the end of the old log as a marker entry | The first entry that the new replica is sent overwrites it, long before it has caught up. |
| Refuse memberships older than the epoch at which the move last settled | The view does not hold that epoch. And a leader adopts an epoch before it demotes the leaver, so one epoch has memberships with and without it. |
| **A tombstone: the term and the last entry** | It makes the safety argument true again, whenever a replica is deleted. It is one record in the log, repeated in each segment like a ballot. |
| **A joining keeper refuses memberships from before it joined** | It needs nothing stored. It does not cover a move that is called off, so it cannot stand alone. |

We first built only the tombstone. But a keeper is usually drained so that its disk can be replaced, and the same script with that
step added still read 100. Release 0.2 left no tombstones either. So both are in.

The tombstone cannot block a sound election. Any entry that lists the new replica is logged by a leader whose term the new replica
has accepted, and so is newer than the tombstone.

## A leader that dies after a demotion

**The problem.** Under `A B, standbys C D`, a majority and a unanimous election both need A. If A died for good, three keepers that held
everything waited for `recover --accept-data-loss`.

| Option | Why not, or why |
| --- | --- |
| An operator's command that checks the three logs | It needs the same proof as an automatic rule, and the shard is down until someone types it. |
| Four voters, or a joint configuration | Two verdicts would no longer be a proof. |
| All but one elector, in any membership | Under `A B, standby C`, A and a clone of B can drop C and go on, while the first B and C elect another leader. |
| **Three of four electors, each the listed process** | Every membership that can follow has two of its voters among the four, so one of the three sees any commit. |

Working through orders of events changed the first sketch three times.

- A leader could drop both standbys in one entry, which opened the same hole as in the third row. It now drops one at a time.
- The winner could not drop A at once. A may have promoted D, and commit with it before D gets the winner's entry.
- The winner first began its term with no voters, as after a unanimous election. If that term came to nothing, the shard needed A
  again. Allowing three of four under such a membership is unsafe, as it may list a clone in place of a live process. So the winner demotes only the absent voter.

The full searches passed with 1.3 million states (one election, change and restart), and with 16.8 million (a clone, two elections and a
change). They are too slow for CI, and the smaller ones and the random runs missed three planted bugs. Those are now caught from starting
states that are one step short of the trouble.

## Ready too soon

With disk faults during moves, 3,000 ordinary seeds found nothing. Seeds that only drain keepers and harm disks found a shard that stopped for
good. A joiner or leaver was *ready* for its first second, and as soon as it heard a leader, although the membership still listed its lost disk. The
simulator, like an operator, then replaced the next disk. The leader now says when no earlier process of that node is listed.
Three of 3,000 such seeds had failed, and none of 8,000 did afterwards.

## A keeper that misjudges logs can believe that it leads

With 5,000 random runs from each start in place of 400, the model broke "a term has one leader". A keeper that overstates its log, and whose
membership is two steps old, gets the vote of one old voter, while the real leader is elected by the new one. A script shows the same on `9782f52`:
demote the faulty keeper, promote D, elect A by D, and elect the faulty keeper by the third. Its votes do not bear out its first entry, so followers refuse that.

The first guess was that this is harmless. It is not, because a follower refused that entry only if it was sent it. If the first appends are lost, a later one
follows an ID that the real leader has used too. In a script, the sound voter then took the faulty keeper's entry, skipped the real leader's entry
of that ID as one that it had, and acknowledged it. The model had missed that: it never loses an append, and it had no property for log matching.

| Option | Why not, or why |
| --- | --- |
| The voter refuses | It cannot tell that a candidate lies about its log. |
| The candidate checks its votes once more | That trusts the faulty machine, and would leave the followers' check untested. |
| Follow one leader in a term | A follower that restarts forgets which. And the faulty keeper can win the next term by the same IDs. |
| Give each node terms of its own | IDs could not collide, but terms are stored, and forks and recoveries are reckoned by them. |
| **Each append shows the uncommitted elections** | It needs no state, and is one byte while a leader serves. |

"A term has one leader" cannot hold as it was written, since no protocol controls what a faulty node believes. It now counts such a keeper if its votes bear it
out, or as soon as anyone follows it. "Later leaders hold what is proven" had excused that keeper always, and now counts it by the same rule. That fails on
`9782f52` within five steps. "Equal IDs mean equal logs" is new.
