# A disk from a rehearsal

## The problem

An operator copies the three disks, runs the copies as a drill, and later boots one production keeper on its copy. The disk
has the right history ID, the right disk IDs, valid proofs and higher terms. Every safety argument took a wrong disk to be a
*prefix* of the truth. On real processes (five restarts in the drill) the copy won the election: a deposit that should have made a
balance of 3 answered 7. Its view, which had the higher version, spread too, and paused the bank in production.

## What tells two runs apart

| Option | Result |
| --- | --- |
| Terms and indexes | Both runs restart from term T, so both have a T+1, with different entries at the same indexes. |
| The digest of the proven head | It chains the whole log, but only the longer side could compare, and only while it has not compacted that index. A follower on an idle shard also never learns that its last entries are proven. |
| A new history ID at each full restart | Links, proofs and cursors all name it, and a keeper that missed the restart would be a stranger. |
| Every membership since the founding | A flapping keeper adds two every few seconds, so the list must be cut just when it is needed. |
| **The unanimous elections** | Copies cannot start without one, its entry lists random incarnations, and they are rare enough to keep 1,024. |

An election counts once voters have been promoted in its term. Two disks have its entry by then, so it is as permanent as a
proven one, and a replica can see that from its log alone, before it has applied anything.

## Who goes on

When all three boot at once, the election needs the third keeper's vote. My first plan was that a candidate does without a peer
that it conflicts with. That is unsafe: the copy conflicts with one sound keeper, the other is merely behind and votes for it, and
the copy wins. So the decision is the accused's. Only a replica that two agreeing peers contradict knows that it is the faulty one, and
it then votes exactly as an empty disk would. The consensus, and so the model, needed no change.

A shard that production has not touched since the copy has no conflict: the drill's log simply continues it. Two rules cover that. A
keeper that is outvoted in one shard abstains in all. And as that may come too late, a candidate counts at most one voter that lacks
an election which it must have had. The price is that two old disks beside a current one, which used to heal if the current one
was elected, now need `twinrun recover` if they are older than the last full restart. The two cases cannot be told apart.

A forced recovery makes a fork on purpose, and the earlier log must give way. But a drill is where people try `recover`. So one
peer with a later recovery proves nothing, and a replica gives way only to two.

## Views

Stamping each view with the directory's lineage would have changed the saved view, the survey and the clients' messages, and would not
cover a directory that is idle in production. Instead a keeper does not pass on the view that it started with until another has the same
one. By that rule alone, a directory whose voter has a view too old to list it could wait for
ever. So the directory's keepers give each other an uncorroborated view after 10 s with no conflict.

## What the simulator found

| Found by | Fault | Cure |
| --- | --- | --- |
| 1 of the first 1,500 seeds | The copy's disk lacked the promotion of the third voter, so only one *voter* had forgotten its election, and it won. | An election's entry in the lineage names who voted. |
| A script with six keepers | The drill's view did not give the keeper a shard that production had moved to it, so that shard waited for its vote. | The lane abstains, whether or not it holds the shard. |
| The reshuffled seeds | One flipped bit turned `NotLeader` into `Forbidden`. It has nothing to do with forks. | That reply is sealed. |

After those, 3,000 ordinary seeds passed. So did 5,500 in which about a third of the troubles were rehearsals, with at most six
rounds each. The three `fork-*.patch` bugs were caught within 35, 18 and 18 seeds.

A later sweep of 100,000 seeds found two more, and reading the first showed two others. Each has a script that failed first.

| Fault | Cure | Also considered |
| --- | --- | --- |
| The copy lost power just after its election, so that election did not count. Production's next term began at the same index. The copy took the two entries for one, continued its log from the wrong one, and rebuilt its store. | Any unanimous election conflicts with another log that ends in its term. Once a later term has begun, the append that names the shared ID is the evidence. | Dropping the copy's entry would heal it. But a leader that misjudges logs could then make a sound replica forget. |
| Such a copy's log looked newer than a production that had stayed in the earlier term. The shard stopped. | Any unanimous election conflicts with a commit in its place from an earlier term, as its winner would have held that. | |
| If production had made just one commit since, nobody knew after a restart that it was committed. The copy won, and the commit was lost. | Voters that have forgotten the term of an election count against it, whether or not it became permanent. | |
| The drill had dropped a keeper, so the copy needed one vote, and won an idle directory. | The dropped keeper voted in the drill's election, so it counts as a second witness. The candidate waits a second for it. | With that keeper down, the case looks exactly like one old disk of two voters, which must heal. That stays a limit. |

### What the next sweep found

**A snapshot from the drill (2 seeds).** A follower that was behind asked its leader for a snapshot just after that keeper had restarted on its copy.
The snapshot had to match the leader's lineage, and the follower took that from the node's latest packet. It now keeps what the leader showed in an append.

**Two voters (3 seeds).** The copy won a shard that production had not touched since. In two seeds the third keeper took no part in the drill, and in one the
disks were copied in the middle of a move, while vain elections had raised production's terms. The copy then needs one voter, which lacks its last election.
A sound disk beside an old one presents the same two logs, and that shard must heal by itself. No rule can serve both, so release 0.3 stated the limit. The shard now
[stops instead](../bugs/recovery/rehearsal-wins-idle-shard.md), and the simulator leaves out no rehearsal.
The shard need not be wholly idle: with one commit since the copy, a script lost that commit in 6 of 6 seeds, and with three in a row it lost none.

| Option for the simulator | Result |
| --- | --- |
| Leave out every copy that has a shard with two voters | 27 of 92 rehearsals were left out. |
| **Let the drill go on until it has three, for 3 s at most, and leave it out only then** | 0 of 199 were left out. Scripts cover the copies with two voters that can be told apart. |

## A second process at another address

A keeper announced its address once. Announcing it again whenever the view differs makes two live processes take turns, and each turn
closes the links to the other. So a process first asks the listed address. It leaves the entry to one that serves, and takes it from
one that does not only if it votes in its shards itself, which one process at most can.
