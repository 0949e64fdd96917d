# Indexes

**The problem.** Support needs one merchant's captured payments, newest first. The manual's recipe kept such a list in one entity's state. With 20,000 IDs that merchant fell from 340 payments a second to 13,
and at 26,887 its postings parked for good.

## What defines an index

| Option | Verdict |
| --- | --- |
| A function from the state to its entries, as first proposed | No. Nothing can tell that a build defines it otherwise. A version that its author forgets to raise gives wrong answers that call themselves complete. |
| The keepers derive entries, by a definition in the policies | No. Every replica would parse JSON on its lane, and no copy would attest the entries. |
| **The names of stored fields, from which the runtime derives the entries** | **Chosen.** The definition is data, so its hash is part of each key. It needs no code in a second language. A computed value must be stored. |

Entries follow the outcome as an extra field, so an outcome without them has the bytes that it had. The state row keeps them too. A commit therefore writes only the rows that differ, and reads none.
A commit that leaves the text as it was keeps its entries, whichever build made it.

## When an index is complete

| Option | Verdict |
| --- | --- |
| Count the entities with and without entries | No. Old data has no counts, and a split cannot divide them. |
| The command that fills it logs a beginning and an end | No. It rests on that command's word, and a recovery can lose the commits in between. A new type would need a fill too. |
| The replicas check every state | No. Most are cold, and each read would hold up the log. |
| **The store's row for each name lists the indexes that its entity has. The replicas check those rows, in order.** | **Chosen.** |

A commit that lacks an index moves the check back to its entity. A lookup checks the last few names itself, so a new type's index is complete from its first entity on.

**A trap.** A split's parent sends its rows after it has released its slots, and by then checks only its own entities. So the row says which slots it speaks of.

## Lookups and splits

A lookup is an item of each shard's log, behind the parts of confirmed calls, as the feed's questions are. The leader reads first, and logs only the bounds. A follower then waits for one read of its own before it applies that entry,
which is why the manual keeps lookups off the path of a payment.

A descending read takes a run's blocks from the last, and reverses each. No format changed.

The ordered table's notes expected a split to send entries like any rows. The child would then read a block of every run for each, as one index's keys share their filter's stem. So it derives them from the state rows that it is sent.

**Entries that are gone** stay as deletions until the table is merged whole, and a range passes over them. A merge could drop a put with its deletion, but only if it knew that the put had replaced no deletion of an older put. That was not built.

## What the simulator found

Nothing in the product. Its first failure was the judge's: a lookup had run on the old cluster after the cut of a restore, and had seen a commit that the restore lost.
Three bugs are planted as `index-*`: a lookup that does not wait for parts, a commit that leaves an index complete, and a child that keeps old entries. The same changes, switched on in one build, each failed within two seeds.

## What was measured

These are pages of 50, newest first, from `crates/client/examples/index_pages.rs`. The cluster was a development build with six shards, three keepers and three workers, on 8 cores of a busy host, with no other calls.
Each cell has the lowest and highest of three runs of 500 pages. Every page was checked.

| Median, and p99, in ms | Among 100,000 entities | Among 10 million |
| --- | --- | --- |
| A merchant with none | 1.8 to 2.6, and 3.4 to 6.9 | 2.0 to 2.5, and 3.6 to 7.1 |
| A merchant with 90 | 2.2 to 2.9, and 4.2 to 6.5 | 2.4 to 3.0, and 3.4 to 5.4 |
| The merchant with a tenth of all | 3.8 to 4.0, and 8.0 to 9.4 | 3.3 to 4.1, and 5.0 to 10.0 |
| A range that all of that merchant's have left | 14.7 to 19.3, and 25 to 43 | Over 25 s for a run. One lookup on the command line took 550. |

What indexes cost a cluster that has none has not been counted.
