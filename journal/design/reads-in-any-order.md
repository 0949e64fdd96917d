# Reads that are exact in any order

## The problem

A read's first entity borrowed the others, and each loan came behind its entity's postings to that first one. No other posting was waited for.
With the names shuffled, during `bench --mix atomic` on 20 accounts, 28 of 34 trial balances were wrong.

## Options

| Option | Result |
| --- | --- |
| Count the postings that each entity has made and taken | Not built. Entities that the read does not name post too, so it needs a count for each pair, which every payment would write. |
| Choose the fee account as the host | Not built. There may be two. |
| Send a marker behind the postings, as Chandy and Lamport do | Not built. Streams keep their order through a split only between two entities, and 1,000 entities have a million pairs. |
| Borrow every entity, and ask their shards twice whether a posting is on its way | Chosen. Payments store nothing for it. |

The first entity must stop too, as it may post. A host with a reserved name does that with the loans that exist. It also ends the rule by which reads and invocations took turns with one host's loan.

A leader answers only after its next entry is proven, as a deposed one could lack a batch that its successor has taken. It does not answer while it is loading its queue,
or for slots whose sends a split has rerouted to the child. These three came from reading the code, and not from a failure.

## Results

These ran on a debug build with four cores, on a host with a load of 115 to 180. So the times are rough.

| Accounts, payments a second, readers | Before: exact, wrong | After: exact, wrong | After: a read's median |
| --- | --- | --- | --- |
| 20, 500, 1 | 1, 13 | 16, 0 | 78 ms |
| 20, 1,000, 2 | 6, 28 | 14, 0 | 1.9 s |

In the second row the payments' median rose from 0.4 s to 1.9 s. With no reader it was 74 ms. The first guess was that the surveys cost that time. A trace of the first reads showed that
the surveys and the wait for fees took 20 to 45 ms, and that gathering the loans against older calls took up to 350 ms.

A read at first kept a recalled loan no longer than a call does, although it needs about four times as long. Giving it four times the patience from its start gave two 503s in 12 reads,
probably as it then kept half its loans from the calls that had the others. So it has the longer patience only once it has had all its loans.

## What is left

A receiver runs its calls too while it is back. If those always post to a named entity, the read finds no instant, and is refused. To serve it, that entity would have to run postings alone and be lent to no other host meanwhile.
