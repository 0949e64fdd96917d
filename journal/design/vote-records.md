# A restart that keeps its vote

**The problem.** Two sound keepers of three served nothing in four ordinary cases: one was paused, stopped or restarted around the third's death, or all were killed and one stayed dead.
A restart cost the vote, as [the disk might be old](../bugs/keepers/stops-that-remain.md). A silent voter was demoted after 1.5 s so that a survivor could restart, and so a pause cost the vote too.

## What a record must hold

The machine's memory outlasts a process, and no copy of a disk takes it along. [The manual](../../docs/internals/replication.md#restarts) lists the checks. Each was taken out in turn:

| Without | Caught by |
| --- | --- |
| The last synced entry | The model, in 3,289 states: two proofs contradict |
| The last synced term | The model, in 4,509 states: two leaders use one ID |
| A store for each sync, and not only for each term | 5 of 7 seeds of `RevertedMachine` |
| The clock check | 5 of 7 such seeds, and a script |
| The count of restarts | A script |
| The upper bound on the term | Nothing, in 9.2 million states. It stays by argument: a process that could not reach the record leaves a stale one, whose incarnation a unanimous election may have shut out |

The checks of the disk's ID and of the lineage were not taken out. I first meant to record the last entry's seal too. Within one lineage equal IDs mean equal logs, so the lineage's tip does the same and needs no entry.
A store is 17 words and one hash, at most a few times for each batch. I did not measure its cost. Two alternating copies would survive a kill in the middle of a store, but damage to the newer would then bring back the older.

## Machines that are reverted with their memory

| Option | Verdict |
| --- | --- |
| Check the wall clock against the boot clock at the start, and against a peer's later | NTP can put the clock right between the two checks, just as the network comes up. |
| **The time of the boot plus the monotonic clock, against a peer's wall clock** | One check, which never reads the suspect's own wall clock. |
| `CLOCK_BOOTTIME` | It adds the time of a suspension, which is the very time that was lost. |
| The same check for running keepers | Not built. One wrong clock and one death would stop a shard that serves today. |
| Take a new incarnation once all three are up | Not built. For some round trips after each restart, a death would stop the shard. |
| **Peers remember the count of restarts** | It covers a snapshot of a running keeper, an upgrade, and a revert, which a new incarnation used to make harmless. |

A question that waits in a paused peer's socket looks like a clock that is behind, so a replica asks once more before it gives up.
A running keeper that is reverted with no restart in between keeps its vote, as it always did.

Late on I saw that two keepers which were replaced together would serve by themselves if someone started both again. Before, that took two pauses. A record now lapses after five minutes, which narrows that and does not close it.

## When to demote

No time suits every pair of faults. Once A and B are the only voters, B and a clone of A can elect without C, so A and C must not.

| Then | At 1.5 s | At 30 s, or 1.5 s if a survivor drains |
| --- | --- | --- |
| A survivor dies, and the absent one returns | stops | serves, within the 30 s |
| A survivor is killed and restarted | serves | serves |
| A survivor gets SIGTERM and reboots | serves | serves |
| A survivor gets SIGTERM and stays down, and the absent one returns | stops | stops |
| A survivor loses power or its disk | serves | stops, within the 30 s |

The first three rows of the last column are scripts in `two_of_three.rs`. The last two are by reasoning.

## Figures

`twinrun bench --scenario keeper-pairs`, with a dev build on 4 cores of a host whose load was about 140 on 32. Times run from the signal or the spawn until every shard has served. Each audit was clean.

| The one that returns was | 1,000 a second | 5,000 a second | 5,000, beside a compiler |
| --- | --- | --- | --- |
| paused (3 pairs) | 0.12 to 0.20 s | 0.13 to 0.45 s | 0.24 to 0.32 s |
| killed (6 pairs) | 0.75 to 1.18 s | 1.0 to 2.9 s, four of them over 2 s | 2.1 to 3.5 s, and one over 4 s |

In one start at 5,000 a second, every replica had its vote 0.7 s after the ports opened, and the lanes were ready after 2.9 to 3.7 s. I take the rest for the replay of the log since the last checkpoint,
which can be 60 s or 128 MB for each shard. Neither a release build nor a quiet host was measured.
