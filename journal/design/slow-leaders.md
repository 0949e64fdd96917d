# Keeping a degraded keeper out of the lead

**The problem.** A keeper that could send 10 Mbit/s took office 17 times in a minute, and its shards stalled for 5 to 10 s each time. Health knew disks and stalls, by two rules, and no links.

| Option | Verdict |
| --- | --- |
| The shard's own latency, against its past | Not built. Load raises it too, and only a change of leader would tell the two apart. |
| The leader's round trip to its followers | Not built, for the same reason: nothing that leaves the leader out is there to compare with. |
| **What each machine adds to that latency, against the followers'** | One figure and one comparison. [The manual](../../docs/internals/replication.md) has its parts. |

## False alarms that were found

| Seen | Cause | Change |
| --- | --- | --- |
| In the simulator, a network that slowed down for all moved a leader | Its median rose before its followers' reports came | Its lasting delay is compared with their peak |
| One shard at many times its peak had 14 hand-overs in 20 s, with six back-offs | Probes waited 200 to 540 ms in the leading lane | A lane's own passes count only if a lane that leads nothing is as slow. Then there was no back-off, and 9 hand-overs. In a second run, those that I read came with splits. The build before all this had 8 |
| States of 1 MB moved leaders in 5 runs of 5 | In the two that I read, one sync had passed the limit of 400 ms | The limit is 1.2 s, as two followers prove entries without the leader's disk. Then 4 runs of 5 moved none, and one moved the directory's |

The shortest tenure, which grew with each change of leader, kept the slow link in office for 3.5 s from its third term on. The doubling wait bounds the changes, so the tenure went.
With the usual number of shards, three runs at 8,000 and 60,000 a second on 4 cores had no hand-over.

One figure lost a case that the two rules had covered: a leader that stalls kept the lead if one follower's disk was slow. A follower that the other outpaces is not slow from load, so it now need only be quicker than the leader.

## Result

On the 10 Mbit/s link at 3,000 a second, the keeper was tried again after 5, 10 and 20 s. None of 2,561 probing calls waited a second, and the load's longest wait was 1.4 s.

At a host load of about 160 on 32 cores, two of four later runs had probing calls that waited about 3 s, at the times of those tries. The other two had none over a second. The likely cause is that a leader
must be four times as slow as its followers, which were slow themselves. That was not checked, and nothing was changed.

A slow processor is shown only in the simulator. On real processes, a keeper that shared one core with 12 busy loops kept its shards in both runs. The host's load was 140 on 32 cores, so its peers waited for cores too.
A keeper whose lanes all lead shows a slow processor only by its stalls.

Probes first drew their latency from the simulator's dice, and three scripts failed that rest on their luck: `a_holder_stays_if_a_peer_dies_just_as_its_successor_is_ready`,
`a_snapshot_takes_far_fewer_round_trips_than_it_has_chunks` and `sends_that_double_are_slowed_leave_room_for_clients_and_stop_when_paused`. Probes now take the typical latency, and those scripts are unchanged.

They were later run on 40 other sets of seeds. The last two passed on all. The first failed on one set, and then on 2 of 405 single seeds.
It kills its peer at the second demotion, as it expects the directory to move first. In the failure that we traced, the shard's snapshot was installed before the directory's, so the shard had finished its move and had no demotion to take back.
The shard went on with two voters, as it should. So the script rests on that order, and the product was not at fault.
