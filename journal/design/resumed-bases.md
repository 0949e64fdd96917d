# A base that outlasts its keeper

**Problem.** A base was one cut of all shards, copied at once. It began again whenever the archiver or any shard's leader stopped, so a rolling restart could keep a large first base, and all payouts, waiting.

**Choice.** A replay takes each shard from its own head, so a base need not be of one moment. Four shards are copied at a time, and each is noted in the archive as it ends. The cuts name the base that is under way, so any keeper goes on with the shards that it lacks.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What is kept? | Whole shards | Parts | A scan's order belongs to one store and one moment. |
| Two keepers copy one shard | Each attempt names its own parts, and the manifest names the attempts | A lock | Either copy is right. The keeper that began later stops when it sees a cut of the first. |
| One cut, or one for each shard? | One, which the waiting shards keep open | One each | A lane has room for eight, and keeps an unused one for 10 s. |
| A split between two shards' copies | Each note says how many shards there were, and the base must have that many | The backup's check of all shards | That needs one moment. A child that is forked later is started by the replay, as before. |

With four shards or fewer, all are under way at once, so little is kept.

## The bucket

| Case | Now |
| --- | --- |
| A read fails for longer than the library's 5 s | A restore, a standby and the expiry repeat it for 5 minutes, unless the key is refused. |
| Object Lock refuses a write with no checksum | Each write has its SHA-256, which the signature needed anyway. |
| A versioned bucket keeps what is deleted | The answer to a write shows that, and `status` and each expiry say so. The library cannot delete a version, and a lock would forbid it. |
| One upload at a time is slower than a busy shard | Each shard has up to four under way, while it fetches the next. This gain was not measured. |
