# Rebuilding off the lanes, and full disks

## Rebuilds

**The problem.** By arithmetic, replacing a 4 TB keeper under load took 44 hours. A busy shard gave 25 MB a second, and a successor took in one shard at a time.
The pace was low because both lanes touched every row: the source's copied and encoded it, and the receiver's decoded it, added it up and put it into the store.

| Option | Verdict |
| --- | --- |
| Copy whole files, and add up their rows afterwards | Not built. A run's locator and block index are in no sum. One that a source had written wrongly would reach the new replica, and two replicas could then agree that a key is unused. Building those again means decoding every row, which is most of the work. All replicas would also share one hash seed, and the simulator has no files. |
| Only raise the pace | Not built. The rows would take that much more of lanes that lead. |
| **Pack rows on one thread of the source, and unpack them on one of the receiver** | **Chosen.** Lanes pass on compressed bytes. The receiver adds up the very rows that it stores, as before, and writes its own runs. |
| Let a replica vote before it has old history | Not built. History is in the shard's sum, and entries read it for feeds, spans and erasures, so such a replica would have to abstain from some verdicts. |

A busy shard now gives up to 100 MB of compressed rows a second. Four shards may move to one keeper at a time if they leave a dead or draining one. That part has a test of the balancer, and was not timed.

### Measured

Development builds ran 3 keepers, 3 shards, 6 workers and the load on the same 8 cores, with their data in memory, on a host whose load average was 80 to 120. One keeper was emptied three times,
and timed from its start until it had installed all three stores. The first time it replayed some shards from their logs, so that is left out. The builds ran one after the other, and every audit passed.

| Data, and `halvard` load | Build | MB of files a second | The receiver's processor seconds | p99 before, and in each rebuild, ms |
| --- | --- | --- | --- | --- |
| 330 to 390 MB, two thirds of it history, at 15,000 a second | Before | 46, 60 | 8.0, 7.6 | 175; 106, 160 |
| | After | 83, 117 | 6.3, 4.7 | 38; 262, 77 |
| 580 MB of 4 million new accounts, at 5,000 a second | Before | 62, 61 | 25.2, 25.7 | 18; 54, 58 |
| | After | 64, 63 | 22.6, 23.4 | 26; 110, 122 |

So it is about twice as fast on the data that fills old keepers, and **no faster on small rows**, where each shard's one receiving thread seems to be the limit. The target of 200 MB a second was not reached,
and neither was a p99 within twice its usual. The p99 was worse than before in three of the four rebuilds. The host was too noisy to say whether the change is the cause, so a quiet one must decide that.
An optimised build was not timed.

## Reads on a full disk

Reads are log items, and a disk counted as full, and refused them, once only its reserve of 1 GiB was left.

| Option | Verdict |
| --- | --- |
| Prove reads outside the log | Not built. It would be a second way to a verdict, with its own argument against stale reads, for a rare state. |
| **Go on logging what adds no rows while half the reserve is left** | **Chosen.** The log's files are used again, so reads take no lasting room. They are proven as always. Operators' orders go through too, which they need in order to shorten the retention. |

A disk that other files have filled to its last byte still serves nothing. Reads of several entities need loans, which are rows and sends, so they stay refused. This ran in the simulator, and on no real full disk.

## The founding

A cluster with no archive fills its keepers in days. `found` is the one moment at which an operator is surely present, so it is refused unless a keeper has an archive or the operator waives that.
A warning at each start was the other option, and would have been read after the disks had filled.

## History after a split

Both halves still keep the parent's pages, as each page has commits of both. A child could name its parent's spans and read them there. But every erasure, backup, restore and forced recovery of one shard would then
depend on another's rows, and that was not built. With an archive the second copy lasts only until those pages leave the disks, which is a day by default.
