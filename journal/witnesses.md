# A process doubts the elections on its own disk

## The problem

One keeper on a rehearsal's disk could still win a nearly idle shard, and lose its acknowledged commits. Three scripts showed it: a rehearsal
that ended with two voters while the third keeper is down, a production with two voters, and a rehearsal that ended with its election after
failed elections had raised production's terms. In the first two, a balance of 101 read 100.

## Why no rule on logs can serve

Take two voters A and B. In one world they restart, elect, commit, and B is then put back on its disk from before. In the other that same disk
is production's, and the restart, the election and the commits are a rehearsal's. The two disks are the same in both worlds, byte for byte.
A's log must win in the first, and must not in the second. If both processes have just started, nothing else is left to go by, so one of
the two demands must give way: that an old disk heals by itself, or that a rehearsal loses nothing. A stop can be ended, and a loss cannot.

## What does tell them apart

Memory. In the first world, if A has stayed up, its *process* has seen B hold that election. A process that boots on a rehearsal's disk has
seen no such thing. So keepers that restart in turn, with the third dead for good, still heal from an old disk.

| Option | Result |
| --- | --- |
| Count at most one voter that has forgotten an election, and wait a second for a dropped keeper | Lost commits in all three scripts. |
| Wait for the dropped keeper for ever | An old disk never heals while a keeper is dead, and a production with two voters has no such keeper. |
| Compare terms | Failed elections raise them. |
| Store that an election was witnessed | A rehearsal stores that too. |
| Drop an election that came to nothing | A sound replica would forget what it has acknowledged. |
| **Doubt each election found on disk until a peer shows it** | One rule, with no timeout. It costs a stop when an old disk meets a restart of the only other keeper with the log. |

An election that came to nothing must not stop a shard, as a power cut alone leaves one on a single disk. Its voters had no entry beyond the one
before it, and can have taken none since. So a vote from such a log counts, and one from a longer log does not.

An empty log proves a keeper faulty only if it should have had one. A keeper that a shard is moving to is empty and sound, and a rehearsal
may have finished that move. So is a keeper whose shard has yet to be founded. If such a shard has lost a disk after all, it needs
`twinrun recover`, which loses nothing. Seed 52000125 of a sweep heavy in rehearsals did that to a split's child.

## What a second reading found

| Fault | Cure | Also considered |
| --- | --- | --- |
| An upgrade is rehearsed on copies, and one keeper starts the real upgrade on its copy. Production's stores have no lineage, and "not known to lack it" passed for a witness. A balance of 110 read 100. | Such a peer shows an election only if both logs have one membership at its last committed entry or its last. | Asking for the election itself would stop a sound upgrade in which only the longest log still holds it. Comparing at the log's base failed the script, as a sound replica may not know the membership there. |
| A rehearsal had replaced production's disks. Its keeper told the sound ones that they were fenced, they drew new IDs, and emptying it no longer ended the stop. | A process that doubts an election fences nobody. | At first that included an election that came to nothing. One seed in 2,400 then stopped for ever, as the disk that it had fenced came back. |
| The only sound keeper that was up had been dropped in the rehearsal. Its vote raised no dispute, so after 10 s it was given the rehearsal's view. | A keeper whose vote did not count is given no view. | Giving none while in doubt would stop a directory whose only other voter has an empty disk. |
| An emptied disk was listed by an election, and the other voter restarted before it had copied a snapshot. A listed disk did not count as emptied, so the shard stopped. | None: the operator empties it again. | Counting it healed the seed. But a split's child starts with a listed voter that may be sound and empty, and a rehearsal could then win with its vote. |

On real processes, 24 runs healed by themselves: one old or empty disk as every keeper restarts, idle and under load, just after the founding,
after an earlier restart, during a drain, and with the third keeper dead. They served within 1.5 s, but an empty disk beside a dead keeper took 11 s, as it waits for a view.

## The simulator

Random rehearsals may end with two voters again. Its operator now takes the runbook's steps, but only after the status has named
for ten seconds the keeper that really has the wrong disk. That alone let it end any stop that the rule caused, right or wrong. So it also reads the disks: some process
must have found an election that no other disk has. It forces a recovery only where an empty keeper could be sound. No lost commit is excused. Scripts get no such help.
