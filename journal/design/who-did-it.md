# Who did it

In a trial, a token for a checkout minted four billion, and nothing recorded it. Tokens had no names, and a scope covered every handler.

## The token in a commit

The aim was a byte or two for each commit. These were weighed on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| A number that the directory gives out | A new token's first payment would need the directory. A forced recovery could give a number out twice, and backups do not hold the directory. Each fault shows a wrong name. |
| A number in `twinrun.toml` | An edit could reuse it, and keepers' files differ while one is copied. |
| Two bytes of the digest | They collide among a few hundred tokens, and the name still needs a table. |
| The name and six digits of the digest, in the commit's cause | Chosen. It needs no table, and already follows sends, timers and effects. |

That misses the aim before compression: `invoke:3fa9c1` adds 15 bytes to each commit's record and to each send. A log entry names a token only when it
changes between two turns. Neither the size after compression nor the processor time was measured. A dictionary for each page is the next thing to try.

A wrong guess: that a cause is only ever shown. A restore matches a lost effect with its repeat by the cause, and a restored cluster has new tokens, so the
repeat would have been paid. That key, and the search for half-done calls, now leave the token out.

## Limits to handlers

A limited token reads no state, or a limit on queries would mean nothing. Recall and cancel go by the entity's type. A key's row does not name its handler, and
a token that may run any handler of an entity can use up any of its keys anyway.

The first test of this found that the Rust client ignored a follower's refusal once the call had gone on to the leader. It then waited out its time, and reported
an unknown outcome. It now counts that refusal.

## The audit log

One log of intents, written before each change, would make every change wait for one shard, and `recover` could not use it. So a change and its record are one
item in the log that makes the change, and a listing merges the shards by time. The leader joins the two by their asker, so a change that is logged later is
recorded too. A `match` with no wildcard makes each new ask say whether it is a change. It stopped the build for two new asks on its first day.

Backups and archives hold only shards, so keepers copy the directory's records into shard 0. A recovery shows in the term and a restore in the view, so
whichever leader comes next records them.
