# The feed and the lists lacked parts of a confirmed atomic call

**Found by** an independent tester (a model).

**How it showed.** After a call's 200, the feed said `more: false` with only the caller's part, in 9 of 6,300 tries. The lists of effects and timers lacked the callee's in about 1% of tries, and in 16% with slow disks.

**Cause.** A call is confirmed at its host, before its parts reach their shards. Reads and histories wait until their entity is back. Questions about a whole shard waited for nothing.

**Fix.** The leader holds each such question for the loans that were out when it came (`loans/readers.rs`). A loan stops holding it when it is back, or when a probe's echo has come on the host's stream, behind all parts decided so far.

| Option | Why not |
| --- | --- |
| Say `more: true` while any loan is out | Under steady atomic calls, no reader would ever catch up. |
| Wait for the loans to come back | A busy host keeps a loan for as long as its calls overlap. |
| Recall them, as a read does | A follower of the feed would recall every loan all the time. And a recall waits for the host's run, so one hung handler would stop the feed and the lists of the whole cluster. |

None of those was built.

**Cost.** Protocol 8 gains a log item and two steps of a loan. While loans are out, an answer takes up to 20 ms and two trips of a stream longer. A shard gives no feed and no list while one of its entities is lent to a shard with no leader.

**Tests.** Those in `testing/sim/src/purses/reader_tests.rs`, and `a_callees_effect_is_listed_as_soon_as_its_call_is_confirmed`.
