# Old disks served, although their archive showed that they had forgotten commits

**Found by** an independent tester (a model), on real processes.

**How it showed.** All disks were saved at a stop. A withdrawal of all 1,000 was confirmed and archived, and the disks were put back. A read then gave 1,000, and a second withdrawal was confirmed.
Meanwhile `status` said that the disks had forgotten commits. The originals of moved disks, and copies that pass for their originals, did the same once no worker remembered their successors.

**Cause.** The cluster compared its logs with the archive only to add the next cut, and then held only its effects.

**Fix.** After a cold start, no leader of a shard takes office until a keeper has read the last cut and the log contains it. A log that does not is shut out, so `twinrun recover` finds the shard leaderless and overrides that as it does a fence.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What waits? | The leader's taking office | A list of questions, as for the workers' fences | Timers, sends and the parts of atomic calls would carry old balances to sound shards. |
| When? | After a cold start | After every start of a keeper | A rolling restart would stop the cluster while the archive is down. |
| How does the next leader know? | The first logs the cold start's name | Memory, or the archiver's announcements | A rolling restart loses both. The item is logged with no archive too, or turning one on would stop the shards until it answers. |
| What is compared? | The lineage, and the entry at the cut's head | The lineage alone | A snapshot of a running cluster can have a longer tail that a later leader replaced, and no unanimous election shows that. |
| What if the leader lacks `--archive`, and its old disk knows of none? | A keeper that has the flag says so with each packet of the log, until it has read the archive | A message of its own, or followers that withhold their verdicts | A separate message could be lost while the vote arrives, and two keepers without the flag need no third one's verdict. |
| Who reads? | Any keeper of the shard, once its replica waits | Each keeper, once, at its start | The election can come long after a start, or with none. |

The check writes nothing, so stray copies cannot stop production. Keepers that open copies for `twinrun disk copied` skip it.

**Cost.** After a full stop, a cluster whose archive is down serves nothing until the archive is back or is turned off. That includes backups and changes to policies, which shards must log.
With four shards and an archive in a folder, deposits to eight accounts were confirmed 355 to 530 ms after a restart of all keepers before this change, and 380 to 517 ms with it.
That is 14 restarts each, of the dev profile on a busy host, so a cost of under about 50 ms would not show. S3 adds about six requests, one after another.

**Tests.** Those in `crates/twinrun/tests/backup/cold_start.rs`, and `a_cold_start_has_forgotten_what_no_operator_has_given_up`.

## What is left

- Each shard is judged by itself. Copies of a running cluster's disks pass in a shard that has logged nothing since.
- A rollback to after the last cut passes, and so do copies that are given a copy of the archive.
- Replaced keepers have no cold start if one of their processes never ended.
- Restored disks that are rolled back to before their first start needed [a check of their own](restored-disks-begin-twice.md).
- One keeper's `--archive` makes a full stop wait for an archive that has not begun. Nothing tells such disks from those that were rolled back to before it began.
