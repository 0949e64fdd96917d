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

## Left to do

Retention and deletion. A page mixes entities, so deleting one entity means writing its pages again. Pages are numbered in time
order, so retention by age can drop whole pages from the front.
