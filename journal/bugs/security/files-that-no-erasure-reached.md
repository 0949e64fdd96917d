# Files that no erasure reached

**Found by** independent testers (models). One killed a keeper just as a shard left it, on a disk that took 0.3 s to delete a file. Balances that were deleted later stayed in nine of its files, and the status said nothing.
Another saw retired files keep deleted data for up to 70 s too long. The other rows below came from reading the code for the same kind of fault.

**The rule.** Every file with users' data has an owner that erases it, or the status names it.

| What stayed | Cause | Fix |
| --- | --- | --- |
| The store of a shard that had left | Two threads remove the log and the store, and a start asked only the log what the disk held. | The disk lists the shards of which it has either. The keeper opens each, and its shard's leader discharges it as usual. |
| The fork of a cancelled split | A start looked only for the shards in its view. | A fork with no charter goes once a proven view lacks its shard. Any other such store is kept and named. |
| Spare files of a keeper's last shard | Only a replica's purge deleted spares. | Removing a shard does too. |
| Spare files after a purge | The sweeper frees one file at a time, and waits up to 5 s for a lull before each 8 MiB. The others kept their names meanwhile. | The purge deletes the names itself. Only freeing the blocks is gentle. |
| Runs that a backup or a scrub still read | The purge ended, and they became spares for three minutes afterwards. | The purge waits for them, and counts as late meanwhile. |
| Retired segments after a kill | A start kept them for reuse, although the purge had been recorded. | A start deletes them. The log's writer, and not its index, says when a purge has ended. |
| The end of a spare that the directory had reused | A run may be shorter than its file, and the directory is never purged. | Its files are always cut to length. |
| The scratch folder of a killed `export`, `restore` or keeper | Only its own process deleted it. | It has a fixed prefix and a lock, and every `twinrun` process deletes its user's unlocked ones as it starts. |
| `unowned-*` folders | They may be a last copy, so they still stay. | Once the keeper knows of an erasure, the status names them and `ErasureLate` fires. |

| Option that was not taken | Why not |
| --- | --- |
| Delete a store that has no log | A lost log looks the same, and the store may then be a last copy. |
| Remove the store before the log | That would leave the stores of earlier crashes. |
| Unlink old runs under their readers | A split links its child's runs by name, and could lose them on all three replicas at once. |
| Cut every run's file to length | Freeing blocks holds up the log's syncs, which is why spares exist. |

**Cost.** A slow backup now delays a purge. A start or a move away gives up the spare files, so the next few files are new ones. Neither was measured.

**Tests.** `crates/storage/src/tests/erasure.rs`, `crates/twinrun/tests/backup/leftovers.rs`, and the two crashes in `testing/sim/src/staged/deletions.rs`.
A simulated crash now brings back a store whose removal no checkpoint has followed, and the simulator looks for deleted data in every shard on every disk.
