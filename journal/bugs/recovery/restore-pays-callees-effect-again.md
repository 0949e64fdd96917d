# A restore paid a callee's effect again

An independent tester (a model) took backups while atomic calls ran whose callees made payouts. After `restore --replaces` and a resumption of the bank, 10 of the 58 effects that the backups listed were `pending`, and were paid a second time.

A restore put in doubt only the effects that had rows. A part that was decided and still on its way has no rows, so the restored shard stored it and issued its effects as new.
A restore from an archive also listed them as effects that the books lack, and a copy gave them other keys than their handlers had been told.

Every restore now logs one item for each such effect, at the shard of its entity (`Cut::loose_ends`). The item leaves a row with the effect's old key. When the shard stores the part, it gives the effect that key,
and puts it in doubt with the same function as any other effect of the backup. The archive counts these effects among those that the cut has.

| Other option | Why not |
| --- | --- |
| Write the effect's own row at the restore | It could be settled before its commit is stored, and the row would be built outside the shard. |
| Doubt every part of a loan that is older than the restore | A delegated invocation brings its loan along, so calls that only the new cluster decides would be doubted too. |

It costs a new kind of row and of log item, and one lookup in memory for each effect that a restored cluster issues.

Tests: both in `crates/twinrun/tests/backup/callees_effects.rs`. The simulator's restores now count these effects among those that must never be sent.
