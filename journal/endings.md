# Ending things: timers, entities, replies and old commits

## The problem

Nothing could end. A name that a handler once returned could be read for ever, a timer always ran, and history grew by about 2 TB a day at
120,000 invocations a second. Three constraints shaped every choice: stored types cannot gain fields, nothing may be added to a payment's
path, and no single machine may decide that data goes.

Most options below were rejected by argument and never built. Only the figures under "Measured" come from runs.

## Queries

A query is an ordinary turn with its own `Origin`, which replicas check against the entity's state and answer without a row. Running it outside the
log, with the client comparing attestations, would spare the entry. It would also need its own retries, blame and freshness. The log gives all three.

## Cancelling a timer

| Option | Verdict |
| --- | --- |
| The ID is the timer's key | A handler does not know its commit's time or log position. A key made of the ID would lose the order of timers that are due together. |
| A tombstone for each cancellation | It leaks if the timer has run, and frees nothing. |
| **A second row for each timer, by entity and ID** | Chosen. Only an entity's own timers pay for it. |

A timer that has fired is a send on its way, and a capture that races with its hold's expiry is the very case that users cancel for. So the second
row lives until the send ends, and replicas leave out a timer that has lost it. That would void any steps that a crew ran after it on its result.
Running every timer alone prevents that, but makes 10,000 timers of one entity 10,000 round trips. Instead a timer starts only when its entity has no
run under way, the leader looks whether it is cancelled, and a crew stops its run before a timer if an earlier step has cancelled any.

## Deleting an entity

A deletion is a record with no value, so nothing that passes records on had to change. Its commits share pages with other entities'.

| Option | Verdict |
| --- | --- |
| Take the commits out of their pages | Every cursor's count would shift, and a lagging consumer's cursor would have to expire at each deletion. |
| Encrypt each entity's commits, and forget its key | Costs every commit, and frees no room. |
| **Leave a stub of entity, version and time** | Chosen. The cursors' marks now cover just those three, so they survive an erasure. |

Erasing at once was the first plan. But the last withdrawal and the deletion are often milliseconds apart, so even a consumer that follows live would
lose the withdrawal's amount. Hence the delay. The feed gives a commit from the shard that made it, so a shard that split off tells its ancestors to erase too.

## Replies

An ID's row names neither its entity nor its time. Adding both costs every payment about 16 bytes, and a scan of all IDs would still have to be
agreed through the log. The history already has the entity, the key and the time, so the sweep goes through that. Declines are in no history. They now
record the version and the time, and are only withheld.

## Retention

| Option | Verdict |
| --- | --- |
| The setting in the directory's view | The view's encoding is frozen inside logged entries, and replicas would have to take the leader's word for it. |
| **A row in each shard** | Chosen. Splits and backups carry it. Setting it is not atomic across shards. |
| A sum of row digests for each period, dropped without reading | No reads, but it costs each commit, and knows nothing of the pages of release 0.2. The next step if the reads show at peak. |
| **Read each page, and delete it as any row** | Chosen. The sums, the scrub and backups need no new case. Sizes are counted by the same pass, and only if a size is set. |

## Giving the disk back

Runs are in the order of hashes, and a deletion used to free its row only in a merge with the oldest run, which stops at 32 GiB. Counting waste as it
arises needs a lookup for each write. So each checkpoint samples each bundle, and one with a third of waste is rewritten alone. Two things would have
kept the room all the same: an idle shard never checkpointed again, so its manifest held the old files, and the rewrite could be given a large spare file.

Two more showed only under load. An ordinary merge could drop the waste before a sample saw it, so nothing asked for a checkpoint. And a state table
may hold twice its live rows, in a spare file that could be twice as long again. A run's file is now cut at one and a half times its length.

## Measured

`cargo test --workspace --test api -- --ignored --nocapture give_the_disk`, on three keepers with four shards:

| After | MB on each keeper | Took |
| --- | --- | --- |
| Writing to two entities | 99, 100, 95 | |
| Deleting one | 50, 61, 61 | 43 s |
| Dropping the replies | 25, 25, 25 | 54 s |
| Holding the history to 5 MB a shard | 4, 4, 4 | 50 s |

With one shard it stalled at 77 MB: the shard split, and the half that did not own the entity kept its copy of the pages.
