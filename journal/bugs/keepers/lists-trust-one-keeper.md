# Lists, listings, exports and censuses trusted one keeper's rows

**Found by** an independent tester (a model), by reading.

**How it showed.** With one row lost or stale on a leader, tests got a listing without the entity, an export without its balance, a census that did not count it, and an empty list of pending effects. None gave an error.
A trial balance rests on an export, a rollback on a census, and the resumption of a restored service on the list of conflicts.

**Cause.** The leader answered all of them from its own store. Only the scrub, every 10 minutes, compared that with the other replicas.

**Fix.** There are two kinds of answer.

- **A page of the book** is a log item, which every replica answers, and whose proof the client checks as it does a read's. That covers effects, one effect, sends, timers, interventions, loans and the audit log.
  The leader logs with it what only it knows: the time, the paused handlers and why effects wait. It also names the page's last key, since replicas drop the other half of a split at different times and so cannot count those rows alike.
- **A scan of all states** would stop the log for seconds. So the leader adds up its states and its book in the background, and gives nothing out unless they match the agreed sum. That covers listings, exports of types and censuses.

The agreed sum is of all tables, and keys and history can be 30 times as large as the states. So each replica keeps the part that belongs to the states and the book, from the same digests that go into the agreed sum.
It learns where that part started from its first scrub, or from one pass over the other tables if a listing comes first.

| Option | Why not |
| --- | --- |
| Add up all tables for each scan | Each listing would read up to 32 GiB a shard, and its history. |
| Fail an export at its end | Its earlier pages would have shown a stale state with a 200. |
| A sum for each table in the head | Heads are in every backup and archive, and old stores would still need the first pass. |
| Have a second replica scan at the same entry | It needs new messages, and a follower that holds a cut. |
| Check pages of the book by a scan too | Each page would read the shard's whole backlog, and would still have no proof. |

None of those was built. The first version of the fix could list an effect that had just become unknown as waiting for its next attempt, since the leader's reasons are older than the rows. Only a pending effect shows one.

**Cost.** Protocol 8 gains a log item. A list's texts and page ends are now part of an entry's digest, so changing them needs a version. A page is made twice on the leader and once on each follower. The metrics' counts still ask the leader alone.
A listing or an export reads the states twice, and an export's first page waits for the first of those passes. After a restart, a move or a split, the first scan before the next scrub reads the whole store.
Each write of a state or a row of the book has one more addition. None of this was timed.

**What it does not cover.** Damage to a scan's result between its check and the seal of the answer, or to a list while the HTTP keeper writes its JSON. The sample that a new build reads is still the leader's own, as it is only a sample.

**Tests.** Those in `crates/shard/src/tests/selections.rs`, `a_leader_that_has_lost_an_effects_row_gives_no_list_without_it` in the simulator, `damage_to_an_operators_list_before_its_keeper_seals_it_shows`, and `replicas_agree_on_each_page_whatever_they_have_stored_or_dropped`.
