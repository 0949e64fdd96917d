# The continuous archive

## The problem

The only way back from a lost site was a full backup. In a trial, the restored cluster's bank had paid 900 against 300 debited, and nothing was listed.

## Choices

Only the chosen options were built. The others were weighed by reasoning.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What must the archive have before an effect goes out? | The entry that *issued* it | The entry that claims it | A restore makes every open effect unknown, claimed or not, so the issue is enough. A claim that waited would expire in an outage, and turn an unsent payout into an unknown one. A rollback showed this to be too little, so [it is now the claim](held-claims.md), and the lease is gone. |
| What silences an old cluster that cannot see the fence? | A lease of 30 s from each cut | Nothing more | Under the first rule, it could claim an archived effect at any later time. |
| Who uploads? | One keeper, as a client that pulls from followers | A follower of each shard | Whoever publishes a cut then knows that its log is stored, with no further protocol. The price is that all log passes through one keeper. |
| Which keeper? | The one that wrote the last cut | The directory's leader | The conditional write that makes the fence already settles races. A leader that cannot reach the storage would never be replaced. |
| How is a cut checked each second? | By the backup's check, on the few rows about streams and slots | At the restore, falling back a cut | A fallback would lose effects that the bad cut had released. |
| What says that effects must wait? | A logged policy, which a keeper with `--archive` sets | Each keeper's flag | A keeper that was started without the flag would pay unseen. |
| How is a restore made? | Replay into scratch stores, write an ordinary backup, and restore that | Giving the keepers the base and the log | All of the backup's checks and its restore apply unchanged. It costs a second copy on disk. |
| How does a split's child get a base? | The replay forks its parent | A new base after each split | Effects would wait for hours. A base is only refused while a fork is under way. |
| How is the repeat of a later effect known? | By entity, service and cause, once for each. That [proved too little](restoring-past-payouts.md) | By its key | A timer or a send that runs again gets a new ID, and its effect a new key. |

## Measured

All on four cores of a host with a load average of 90 to 150, with a release build without LTO. Latency means nothing there, so the cost in the rate within 20 ms is not measured.

`twinrun bench --workers 6 --accounts 100000 --rate 8000 --seconds 15`, alternately, in processor seconds of the nodes and mocks:

| | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Without an archive | 40.7 | 45.0 | 43.6 |
| With one in a folder | 41.3 | 45.3 | 49.5 |
| Of that, the archiver's threads | 0.36 | 0.36 | 0.36 |

In the third pair the workers, which know nothing of the archive, also took 9% more. Each archive had about 49 MB for 220,000 invocations.

- At five times the load that the cluster could take, no two cuts were more than 1.5 s apart.
- SeaweedFS was frozen for 15 s under 8,000 calls a second with dated keys, and a shard was split meanwhile. About 3,800 effects waited, and both runs passed their audit. One refused no call, and the other 5% as overloaded.
- A folder was away for about two minutes, in which three shards logged 509 MB. The archive caught up in about 3 s, with no gap. Restoring its 4.5 million invocations took 22 s on two cores.
- Every node was killed and every disk deleted during `payout-storm`, with the default periods. The bank had made 3,382 payouts. The restored cluster had them all, and repeating their keys paid nothing.
- A second tester did that again, just after the storm's failover. 2.5 s of commits were lost. All 9,555 payouts were in the restored books, with 10,020 effects unknown, and repeating the bank's 10,060 keys sent nothing.
- The planted bug `unarchived-effects` fails 20 of 20 seeds. Without it, 200 seeds pass.
- `object_store` adds 50 crates to the program's 255. About 20 come from `url`'s tables for international names. It uses `ring`, as the links do.

## Surprises

- The test of a lost site failed once in about ten runs: a payout was neither booked nor listed. One entry can claim an effect and hand its slot to a child, and the replay then took the row for absent.
  An archive of 81,167 payouts and 23 splits lacked 6 in its list. It lacks none now that the replay reads the store, and a claim with no row is an error.
- `object_store` neither syncs a folder's files by default, nor refuses a folder that is missing. A keeper with an unmounted volume would have archived to its own disk.
- A frozen server left nothing in the log, as no request had failed yet. Requests now warn after 10 s.
- The first cut in a new SeaweedFS took 13 s, which looked like keepers competing. But `curl`'s second object there took 19 s too.
- A copied disk has its original's timeline, so a keeper that opens one must not start its archiver.

## What a second tester found

On real processes, with a folder and a bank that never deduplicates.

| Story | What happened | Now |
| --- | --- | --- |
| A timeline was replaced, its replacement paid, and the first was replaced again. | Nothing was listed, the first replacement ran on, and a retry paid twice. | Replacements are found by their salt, and their effects are listed. The restore is refused until they are fenced. It does not fence them itself, as one may be production. |
| The archive was down, and one keeper restarted on an empty folder, as on a mount point with no volume. | It began an archive there, which released 12 payouts. A restore of the real one showed none. | The first cut needs a mark from most keepers. Asking the replicas whether they knew of an archive would have failed after a full stop. |
| `--replaces` met a damaged base. | It fenced the running cluster, and then refused. | It replays before it fences, and again if cuts were added meanwhile. |
| The heartbeat was damaged. | No keeper took over from a dead archiver. | A heartbeat that cannot be read counts as none. |
| All disks were rolled back in place. | The shards used the same terms and indexes again, so the chain went on with another log. Effects went out, and the replay failed at the seam. | [The cut sees it, and effects wait for a restore](forgotten-commits.md). |

## What is left

- A shard with no leader stops all whole cuts. The others now get [partial ones](held-claims.md#a-shard-that-is-down).
- A base is not compressed, and is begun again when another keeper takes over.
- The simulator checks the rule with a stand-in. The archiver and the replay are tested only on real processes, as by `twinrun chaos --archive`.
