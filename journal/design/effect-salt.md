# A salt for effect keys, and keys with spaces

## The problem

An effect's key was a hash of the entity, the idempotency key and an ordinal. Two fresh clusters both gave the payout `rent` of `account/a`
the key `0002d2d6ce6b7614345cbd2cb822af55c975`. A bank that deduplicates pays one of them.

The options were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is salted | The effect's ID. | Only the key that is sent: the ID parses from that key, and handlers put the ID in requests as a reference. |
| What it is | A number drawn at the founding. | The history ID: a restore draws a new one, and a retry would be paid twice. |
| Where it is stored | In new variants of `Beginning`, which every view has and no change alters. | A field of the view, whose stored form cannot change. A row in each shard, which needs logging before the first effect and copying at each split. |
| How workers learn it | With each dispatch, 16 bytes for the batch. | At joining: a worker serves keepers before it has a view. |

All copies get the salt from one leader, so they would agree on a damaged one. It has a seal of its own, checked only when a handler asks for an
effect's ID. Replicas use their own views.

## A key that release 0.1 stored with a space

That release's command line stored `"k "` as it was. Over HTTP the repeat arrives as `"k"`, and on release 0.2 it ran again (version 3, where 1 was due).

| Option | Verdict |
| --- | --- |
| Rename the rows in the migration | Impossible. They are keyed by a hash, and do not hold the key. |
| Read the header's raw bytes | It would find any padding, but proxies and `fetch` drop the spaces too. |
| Have the HTTP layer recall `"k "` first | A second trip through the log for every payment of a migrated cluster. |
| Have the leader look up the likely spellings | Chosen. Four more hashes and lookups for each new invocation, and only in clusters that were migrated or restored without a salt. That cost is not measured. |

A match must be the same request. The replicas check that, and copy the row to the key without spaces, so that proofs, recalls and
cancellations need nothing special. Wider padding is not found by a POST.
