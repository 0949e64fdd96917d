# A restore dropped a deleted entity's money, and revived its standing order

**Found by** independent testers (models), on real processes.

**How it showed.** Ann had 1,000 and Bob 5. Ann's money was transferred by mistake, and her empty account deleted. `restore --until` before the transfer left 5 in the books.
A standing order that a deletion handler had cancelled paid on after such a restore. A second deletion, of a state that a late timer had left, was neither applied nor listed.

**Cause.** The restore wrote a tombstone and nothing else, so it applied half of a commit, to a state that the commit was not computed on. It found the later deletions by comparing sets of names.

**Fix.** `crates/shard/src/deletion/repeated.rs` closes the entity with its state, and posts a send to its deletion handler. A decline parks that send, and the state stays.
The send has the old deletion's cause, so its payout counts as the repeat of the listed conflict. The handler's own effects are never sent, in a copy or with `--ignore-later` either.
The entity's timers are parked until an operator retries them. Deletions are counted by their IDs in the audit log.

| Option | Why not |
| --- | --- |
| Apply the old commit whole | Its sends carry the later balance, and its cancellations name later timers. |
| Refuse the restore | One deleted customer would block every restore to an earlier time. |
| Let the entity live if its handler declines | A name that was deleted would take calls again. |
| Run the handler, and let the timers run | A declined deletion cancels nothing. And a timer that an ordinary call had cancelled before the deletion would pay on, with no call left that can cancel it. |
| Drop the timers | A timer can carry a refund. |

**Tests.** The four in `crates/twinrun/tests/backup/later_deletions.rs`. Each failed before the fix.

**Cost.** A new log item and a small row for each such entity, in version 8. A declined deletion leaves the state readable until a handler takes it, though history and replies are erased on time.
Each timer of such an entity needs an operator. A leader reads one more row for each timer that it starts.
