# Storing each commit's history

## The problem

Every commit is to be kept, paged by entity newest first, and followed as a feed. At 120,000 invocations a second that is about
200,000 commits, each on three replicas. The store has no ordered table on disk.

## Options

| Option | Cost for each commit | Verdict |
| --- | --- | --- |
| An ordered table keyed by entity and version, and another for the feed | Two rows, and merges for ever | Not built |
| One row keyed by a hash of entity and version, like an ID | One row: 0.4 to 0.9 µs and 3 bytes of memory, by the figures for IDs. The feed needs a second structure. | Not built |
| Pages of many commits, one page for each log entry | A copy, and one row for each entry | Built, and replaced before it landed |
| **Pages that fill across entries** | A copy, and a twentieth of a row | Chosen: 4373eb4 |

Pages in order are the feed, so that needs no index. An entity's commits are chained from its state row. The chain is a skip list whose levels follow
from the version numbers, so it needs no random choices and no update of older commits, and finding a time takes at most 32 steps on each level.

The wrong guess was that an entry holds about 30 commits. At low load it holds one, and a page for each entry then doubled a shard's rows. Two simulator
cases showed it, because they count the chunks of a snapshot. The open page now lives in the book. Each entry that has a commit
copies and hashes it again, which is why pages are 2 KiB and not 4.

## Reading

| Option | Verdict |
| --- | --- |
| Ask the leader, outside the log | One machine's word, and stale from a deposed leader. |
| A logged question for the tip, and then the pages from two replicas | It spares the leader's thread. It needs a second path for requests, with its own retries. Not built. |
| **The whole question in the log, bounded to 128 pages** | Chosen: dfb1d15. It is fresh and checked as a read is. All three replicas do the reading, on the shard's thread. |

The cost of a consumer at peak has not been measured. If it shows, the second option is the next step.

A split leaves the parent's pages where they are. A feed reads a child only after it has seen the parent at its end without the child's slots.

## A cursor after lost commits

A shard that has lost commits fills the same pages again. A cursor was a page and a count, so it got 410 only until the shard had grown past it.

| Option | Verdict |
| --- | --- |
| Put the count of forced recoveries in the cursor | It also expires cursors from before the lost commits, and misses three disks that were all put back. Not built. |
| A running seal in each page | Exact, but it changes a stored format, and hashes on every payment's path. Not built. |
| A seal over the last commit that was read | A resumed invocation commits again with the same time, possibly in the same place. Not built. |
| **A seal over the cursor's page up to it, and the page before** | Chosen: 5e3e6f6. No stored byte changes, a backup's rows yield it too, and only readers pay. |

The cursor keeps only the sum of the shards' seals, as eight bytes for each would not fit a URL at 2,520 shards. So every page must ask every shard, also
when its limit is smaller than their number. That is needed anyway: otherwise a page that another shard fills would answer 200 for an expired cursor.

## Waiting

A poll used to log a question on each shard every 50 ms. Now it logs one, and then asks each leader, outside the log, to say when its feed's end has moved.
That word is only a hint to read again, so it needs no proof. A client cannot withdraw a call, so the leader answers "no news" after 5 s, and all
polls of one client that have come equally far share one call. Leaving the call unanswered instead was rejected: a client takes silence for a lost leader, and fetches the view again.

With 300 polls on an idle local cluster, on a shared host, over 8 s:

| The three keepers | No polls | Waiting | Callers have hung up |
| --- | --- | --- | --- |
| Release 0.2 | 0.06 cores | 1.46 cores, 123 MiB/s written | 1.27 cores, 98 MiB/s |
| After, in the test profile | 0.09 cores | 0.07 cores, 5 KiB/s | 0.08 cores, 6 KiB/s |

## Left to do

Retention and deletion. A page mixes entities, so deleting one entity means writing its pages again. Pages are numbered in time
order, so retention by age can drop whole pages from the front.
