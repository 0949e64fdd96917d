# Load must not move the lead

## The problem

`twinrun bench --scenario large-states` makes 2,000 deposits on accounts of 1 MiB. It caused 16 changes of leader. I expected lost heartbeats,
but the logs showed no election that anybody had lost: all 16 were hand-overs, half away from a leader that seemed slow and half back again.
The hand-over's log line gave no reason, so it now gives both replicas' health. That showed two causes.

| Seen | Cause |
| --- | --- |
| `sync_ms` 17 to 26 at the leader, and 0 at its successor | A sync's time included the time for its bytes. Every batch of the leader's was megabytes, while a follower had had one small batch within the 400 ms that count. |
| 3 to 7 stalls of about 20 ms at the leader, and none at its successor | The thread that watches for stalls had waited for a core. That was on a host with five runnable threads to a core, but a keeper's own load can do the same to its machine. |

By reading, there was a third: a write that waited 400 ms counted as a hung disk, even behind a backlog that only a leader can have.

## What was chosen

- The log's writer times each batch, and takes off 10 ms for each megabyte. A write's wait counts only as far as that explains it.
  At 20 ms a megabyte, a disk with syncs of 50 ms would by my estimate pass for sound at 120,000 commits a second, as its batches grow to nearly 2 MB.
- A leader must be the slower for 500 ms on end. A slow disk lost its shards in 0.9 s and a stalling keeper in 1.2 s, against a limit of 2 s, so there was room.
- A wait for a core is no stall if the process used half a core or more meanwhile. The process's processor time alone does not tell: a keeper that keeps five cores busy for 10 ms and is
  then paused for 40 has used a core on average. The time on the run queue alone would excuse a neighbour that starves the keeper.

Longer timeouts were not tried, as no timeout had run out. A keeper that other processes starve still hands over, which is intended.

## Large requests

6,000 requests of 256 KiB got no 429, and 1,604 of them timed out. The keepers never saw enough at once to refuse any: they waited in the
client, which grew to 2.3 GB. With a bound of 64 MiB there, 256 committed and 5,744 were refused at once.

## Result

One run each at 3,000 a second, on a shared host with a load of 40 to 60 on 32 cores: `large-states` went from 16 changes of leader to none. A stalling
keeper still led nothing after 1.0 s, and one with a slow disk after 1.3 s. With only the first two changes, and a load of 140, there were 83, mostly for stalls.
The gain of each change was not measured alone. Other accounts still wait up to 2 s while 100 small accounts each write their first megabyte at once, as a
run's bytes are foreseen from the state that it starts from.

On 769e1e0, with other programs keeping the host at a load of 130 to 240, `large-states`, `send-batch` and `sends-multiply` moved no leader. `large-bodies` and `silent-bank` had 8 and 3 changes,
all hand-overs for stalls and their returns. Earlier, with 2 GB of the host's memory free, `send-batch` and `sends-multiply` had 16 and 6, which began with real elections. I suspect that a keeper stood
still for the 80 ms that make it look dead while the kernel compacted memory, and have not shown it. None of this has been measured on machines of their own.

## Two more false alarms

A keeper gave up 20 to 70 chains of a hot entity's runs each second, because one copy lagged by more than 1.5 times the median worker's worst lag. At four times that
it gave up none, with the same latency. A fixed factor also slowed the answer to a paused worker in a calm pool, which a test caught. So the factor applies to the
measured lag, and not to the least patience of 3 ms.

The halves of a split kept the loads that they had before it, 19,000 and 1,000 in the test, and the balancer placed them by those. Each now gets half of the parent's,
and neither is moved for its load while the split lasts. An idle shard also moved 12 times in ten minutes, after the drift of the others' loads. A hand-over must now gain 6% of its keeper's load.

## What release 0.5 has of this

All the figures above are from `8e97e64`, which was reverted. Release 0.5 takes the rule for stalls, the client's bound and both false alarms. It leaves out the allowance
for a batch's bytes and the wait of 500 ms, until they have been measured again on a quiet host: release 0.4 removed another cause of the same hand-overs.
