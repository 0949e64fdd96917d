# A restart that keeps its vote

**Removed in release 0.6,** as [they could lose commits](../bugs/keepers/vote-records-lose-commits.md).

**The problem.** Two sound keepers of three served nothing in four ordinary cases: one was paused, stopped or restarted around the third's death, or all were killed and one stayed dead.
A restart cost the vote, as [the disk might be old](../bugs/keepers/stops-that-remain.md). A silent voter was demoted after 1.5 s so that a survivor could restart, and so a pause cost the vote too.

## What a record must hold

The machine's memory outlasts a process, and no copy of a disk takes it along. Release 0.5's manual lists the checks. Each was taken out in turn:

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

A shorter interval bears that out. At 5,000 a second on the same host:

| Checkpoints every | The six pairs with a restart | Keepers' CPU seconds for 1,000 calls |
| --- | --- | --- |
| 60 s, two runs | 1.5 s to over 4 s, and 1.3 to 2.7 s | 0.090 and 0.093 |
| 5 s, one run | 0.6 to 1.3 s | 0.117 |

The interval stays at 60 s, as every payment would bear that cost, and it was not measured at the peak.

## Why the records are off by default

A second engineer played both open cases on real processes, and audited each request and answer.

| Story | Without records | With records |
| --- | --- | --- |
| A and B are replaced by `recover`. Their originals start again while C is paused | No answer, and a clean audit | They answered 12 reads of 12 from old data, and took deposits: 60 violations |
| A's disk and record go back, its clock does not, and B is down | No answer, and a clean audit | A and C answered 12 reads of 12, and the cluster was not healthy 30 s after B's return |

So the records made two harmless stories lose commits.

| Option | Verdict |
| --- | --- |
| **Count a restart only once a peer has confirmed it** | Built. The reverted record gave its second process the same count as its first, so C let it vote although it had heard the first. The second story is now clean. It still loses commits if C missed that process, or if the snapshot's own process was the last. |
| Two restarted replicas may not confirm each other | Not built. It gives up "all are killed, and one stays dead", and a replaced keeper that was only paused would still confirm the other. |
| `recover` waits until the records have lapsed | Not built. It adds five minutes to the worst outage, and does nothing for reverts. |
| **A switch that is off** | Chosen. In what remains of both stories, the two keepers see the very disks, records, clocks and messages of a plain restart, which must serve. No rule can tell them apart. |

Without records a silent voter is demoted after 1.5 s, so the default also does not have the stop in the last row of the table of demotions.

With records, these gave no answer and a clean audit: an old, empty, copied or swapped disk beside a current record, and an old disk beside its own record once that was copied, damaged, cut short, removed, locked or made a folder. So did an old disk beside a full tmpfs.

[A second design](vote-leases.md) made them the default, and was reverted.
