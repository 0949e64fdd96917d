# A restored cluster confirmed payments that had bounced

An independent tester (a model) cut a payer's keeper off for 30 ms as a backup began, while 600 payments were queued at their payees. The backup passed every check. After the restore the queued
payments bounced, and 12 to 18 of their keys still got 200.

The keeper had missed the cut's marker, so its shard was copied late, and had by then logged how some of those sends ended. The check of a cut compares only positions. The restored receivers ran the sends again,
and the sender ignored their reports, as it no longer waited for any. The archive's cuts are taken by the same markers. The reverse could happen too: a 424 for a send that commits after the restore.

Every restore now finds the direct sends that are queued at a receiver, and that their sender no longer waits for (`Cut::loose_ends`). It logs one item for each, with which the sender forgets the old end and waits again.
That is just the state which the sender had before the news came, as nothing else depends on it. The shard first checks that the invocation's stored reply names the send, since a sender that has lost commits gives their positions out again.

| Other option | Why not |
| --- | --- |
| Refuse such a cut | Release 0.5's backups and archives must still be restored, so the repair is needed in any case. After a forced recovery, a parked send whose sender has forgotten it would also fail every backup. |
| Store, with each receipt, how far its receiver's log had got, and compare that in the check | It would let the archive refuse such a cut from its outlines. It adds a write to every receipt, and does nothing for the cuts that exist. |

One backup that release 0.5 took with this fault gave 16 wrong answers in 600 when that release restored it, and none with the fix.

It costs a new log item. Whoever checks a backup keeps each queued direct send's names in memory. No more cuts are refused than before.

The rows in which a sender waits were among those that `image::Content` took for "other" by default. It now matches on every kind of row with no default arm, so a new kind must say what it means to a cut.

Tests: both in `crates/twinrun/tests/backup/late_senders.rs`, and `a_restore_reopens_a_send_only_for_the_invocation_that_made_it` in `crates/shard/src/tests/sends.rs`.
