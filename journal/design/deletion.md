# Deleting an entity

## The problem

An e-mail address that a handler had wiped was still in the history, in `recall` and in later backups. Commit `8e97e64` had a deletion, but the entity then began again from
its `Default`, so a closed account reopened. Its bytes stayed in logs, in runs with little waste, in the other half of a split, and in declines.

## Choices

Only the chosen options were built. The others were weighed by reasoning.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Who decides? | A handler under a reserved name | An operator's order, or `cx.delete()` anywhere | Only the application knows that a balance is zero, and a reserved name can have its own scope. |
| What is in flight? | It runs on the `Default` state, and the entity stays deleted | Refusing the deletion, or parking it | No shard knows of a posting or a bounce that has yet to be made, and a parked posting can never end. |
| How are rows found? | The leader scans the store, for many deletions at once | Following the entity's links | Declines are in no history, and history may have left the disks. A key's row names its entity, in 6 more bytes. |
| Which shards erase? | All | The entity's ancestors | A loan or a read of several puts the state in any shard's log. |
| How do cursors survive? | An erased page keeps its old seals | Marks over fewer fields | The cursors of earlier releases must still work. |
| What of archived commits? | The keeper that reads them asks their owners which entities are deleted | Rewriting the archive, or filtering in the client | Old cuts name those objects by their content, and a caller can bring its own client. |
| How do bytes leave? | Every run is written again, and the log moves to new segments | Waiting for merges | Reused files keep the ends of their past, and large runs are never merged. |

## What went wrong

In 11 of 115 seeds the simulator found a secret in a dated key's row. The first guess was an expired row, which no erasure can reach, so a rewrite now leaves out all that a scan does.
Ten of 94 seeds still failed. A split's child keeps the dated rows of its parent's slots, and is sent no change to them, so no erasure now runs from the fork on.

At first a commit's row named no entity, so that a payment paid nothing, and its page of history led to it. But with an archive, pages leave the disks after a day and an erasure
begins after three and a half, so by default nearly every reply would have stayed, and an undated key's for good. Three ways round that were weighed and dropped:

- Naming the entity only while history can leave. That misses every key from before the policy was set.
- Naming it as a page leaves. That reads and writes every key's row once more.
- Walking the entity's archived history. That misses what has expired, and ties an erasure to the archive's health.

The row already ended with 2 bytes of the seal of its entity's name, as its slot. It now ends with all 8, so the ledger's row grows from 61 bytes to 67, with no new hash. That cost was accepted, as a leak is not acceptable.

Three of 3,000 seeds then left a decline's reason in a row, all for the same locker. The first guesses were races with a split or with an entry that had no proof yet.
The cause was the key: one ID in 65,536 looks like the key of a row about an undelivered send, and the search skipped those.

On a quiet cluster only the leaders purged their files in time, and the tests on real processes took a minute. A follower learns of an entry's proof from a later entry,
so the leader now logs an empty one after each erasure.

A restore at first repeated a later deletion at once, and dropped the entity's loan so that no part could bring the state back. In 2 of 6 restores of a cluster under atomic calls, a part was on its way at the cut. It was parked for good,
with the whole state in it, so the text stayed in the files, and the call was half done. The deletion now waits in the loan's row, and follows the loan's return. A new leader returns all that it has borrowed, so that comes soon.

After `--replaces`, a call that waited on an inline effect at the cut could not resume on its deleted entity. Its payout stayed `pending` for the 90 s that were watched, where a living entity's was `unknown` at once. A restore now ends such a call, as a copy does.
