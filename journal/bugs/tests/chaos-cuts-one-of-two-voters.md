# Chaos cut off one of a shard's two voters, and waited for that shard

**Found by** `every_promise_holds_under_faults`, which failed once on a host with a load average of about 250. Of 71 repeats at such loads, 2 failed in the same way.

**How it showed.** The bank's episode cuts a keeper off and then changes a policy, which every shard must confirm. One shard had no leader for 60 s, and the run ended with an error.

**Cause.** In both repeats that shard had two voters when the cut began, and one was on the keeper that was cut off. It then [needs both](../../../docs/internals/replication.md#limits), so the system did as it should.
In one, a slow keeper was demoted 0.7 s before the cut. In the other, a twin had fenced its keeper's replica of a split's new shard, and `status` leaves such a shard out of a keeper's state until it has started.

**Fix.** The episode reads the status just before the cut. Only if that lists another keeper's replica as having no vote, and the change is unconfirmed after 10 s, the cut ends early. The change must then be confirmed as before,
and the report counts the case.

**That was not enough.** Three more runs failed so on a busy host, and one kept its logs. A split's new shard had gone on with two voters 1.5 s before the cut, and one of them was cut off. The cut did not end early. Either the status had not
listed the third replica, or the change had passed once before that shard was counted, and the episode then repeated it with no limit. A replica that has not heard of its demotion is never listed.

So a replica's status now has the voters of its log, and the episode makes the change once. The cut also ends early if, 10 s into it, another keeper's log has the cut keeper as one of just two voters.
