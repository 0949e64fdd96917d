# The warm standby, and the time of a restore

## The problem

A restore replayed up to a day of log. It then wrote all rows into a backup, read that to check it, loaded it to rehearse the start, and loaded it again for the keeper. If the old cluster had added a cut meanwhile, it did all of that twice.
The shards were replayed side by side already.

A payment leaves about 360 bytes of rows, nearly all keys and history. At 60,000 a second that is 78 GB an hour. So a standby that only saved the replay would still have needed hours for its promotion.

## Choices

Only the chosen options were built, except where the table says so.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What promotes? | The ordinary `restore --replaces`, given the standby's folder | The follower, when it sees a fence | A restore at the first site fences too, and two clusters would replace one. And `--ended`, `--until` and the report would need a second path. |
| What are the standby's rows? | A cache, which is used if its cut lies between the target's base and the target | A replica with states of its own | That one rule covers gaps, expiry, a long stop and an earlier `--until`. Any other failure loads the base again. |
| How does a keeper get them? | It takes the stores' files, by hard links | A backup's files, which was written first | The time no longer grows with the past. Every restore of an archive does this, and only a copy that needs archived history writes files. |
| What does a promotion check? | States, the book and timers | All rows, as a restore with no standby still does | Keys and history are added up when a base is loaded, the log is checked against proven heads, and each keeper scrubs. The report has no count of IDs or bytes. |
| How does it erase? | The replica's own `Purge` | Loading each new base | A base can be a day off, and loading one leaves no standby meanwhile. |
| When is a base due? | Also once the log is as large as the last base, and 1,000 MB | A fixed size of log | A large cluster would copy bases without end. Now they cost at most what the log does. |
| What does `status` show? | The sizes of base and log | Seconds | The cluster knows neither the machine that will restore nor its link. |

## Measured

All on 8 cores of a shared host with a load average of 50 to 150, with an optimised build without LTO, and an archive in a folder.

`restore --replaces` for one keeper, of 1.59 million calls of the `halvard` mix (379 MB of archive, 573 MB of rows), alternately:

| | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Before, seconds | 7.8 | 8.2 | 6.9 |
| After | 5.1 | 4.0 | 4.4 |
| Before, processor seconds | 25.8 | 26.0 | 25.5 |
| After | 19.3 | 18.0 | 18.8 |

That is the handing over of stores and the reading ahead together. They were not measured apart.

With a standby, all nodes were killed under load, and three keepers were restored with `--dir`, two of them by copies. Each row is one run.

| Commits a second | Lag: median, most | Standby's processor time for a commit | Lost | Restore | First dated key |
| --- | --- | --- | --- | --- | --- |
| 11,000 for 60 s, the cluster on other, overloaded cores | 0.9 s, 2.1 s | 12 µs | 1.0 s | 0.8 s | 18.9 s |
| 25,000 for 90 s, all on the 8 cores | 1.1 s, 3.1 s | 14 µs | 1.0 s | 1.9 s | 19.5 s |

The host gave the cluster no more than that, so 60,000 a second is not shown. At 14 µs it would take one core. In both runs an undated key got 503, and the new bank was sent nothing.

## What was nearly wrong

- Cuts after the restored one, as the partial ones of a site that dies piece by piece, made the search for later deletions load a base. It now goes on with the same replay.
- That replay must take no checkpoint after the cut, as the keeper gets the last one.
- The fork of a cancelled split would have kept erased files for ever. A standby drops it, and takes no checkpoint while it holds one.

## What is left

- The crossing test of a promotion failed in 3 runs at a load average of about 700, whose messages were lost. It passed 13 other times, twice with two runs on one core.
- Each keeper's standby holds all shards, so the data must fit one machine.
- A promotion loads a base if the very last cut is damaged, or if a running cluster is fenced during a split's fork.
