# A deletion that had got 200 ran later, when it was repeated

**Found by** two independent testers (models), on real processes. One read the code, and the other saw it once in a record.

**How it showed.** Two parties deleted one entity under different keys, and both got 200. A late refund then gave it a state. A repeat of the second request ran the handler, and paid out or got 409.

**Cause.** A deletion of a tombstone was refused, which stores nothing, and the client turned that refusal into 200. Such a refusal is final for a call, but a tombstone can get a state again.

**Fix.** The crew ends such a deletion with its result and no commit, and the shard stores that under the key. One that a busy entity hosts is handed back first, as before.

The 422 of a deletion with no key also spoke of "a different request" when there was none. It now names the deletion of an earlier state too.
It stays a 422 even if the first answer was a 202, as nothing tells that repeat from a new try on the later state.

**Cost.** One row for each such key.

**Test.** `a_deletion_that_has_found_nothing_to_delete_never_runs_later` in `crates/twinrun/tests/api/deletions.rs`.
