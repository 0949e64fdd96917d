# A move that was called off let one old disk win

**Found by** reading, as a limit in the manual. A model that tested release 0.3 showed it on real processes, in 7 of 8 runs.

**How it showed.** Keeper D left a shard and was given a new disk, so it had no tombstone. A move back to D began and was called off. Keeper A then started on an old disk, from when the voters were A and D.
D voted for it, balances of 150 read 100, and the two sound keepers were told to empty their disks.

**Cause.** A keeper refused memberships from before a move only while the placement listed it as joining. Calling the move off lists it as leaving.

**Fix.** The placement records, for each holder that was none when the shard was last at rest, the epoch in which it became one. That lasts until the shard is at rest again, however often the move is turned round.
The old formula worked the epoch out from the number of leavers, which is too high after a reversal. It remains only for a move that an earlier release began.

| Rejected | Why |
| --- | --- |
| Treat every leaver as joining | A true leaver that has lost its disk would refuse the current membership, and stop the shard. It also misses a keeper that is taken back after its move was called off, which is on neither list. |
| Have the keeper store the epoch when its move begins | It was down then. |
| Vote only if the membership has two other holders in it | One of those may itself be a returned keeper with a stale log. |

**Cost.** A few bytes in the view for each shard that is moving.

In 3 of 15 runs of the script that showed the bug, one shard answered 503 through the keeper with the old disk ten seconds after all had started, with a wait of one second, and disks slowed by 150 ms.
We looked into two of them. Every shard had a leader, and all four keepers gave every balance two seconds later. We did not find what delayed the first reads.

On later code, three runs that ended within seconds of each other, with a load average of about 600 on 32 cores, answered 503 for every shard at that point, and we kept no logs of them.
Of the next nine, six served at once, and three showed the short delay above. No run gave a wrong balance.

**Test.** `a_return_that_is_called_off` in the model checker. `model-called-off.patch` takes the rule out.
