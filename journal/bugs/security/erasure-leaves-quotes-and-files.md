# An erasure leaves a deleted entity's input in the status and in files

**Found by** independent testers (models): the first two on real processes, and the others by reading.

| What stayed | Cause | Fix |
| --- | --- | --- |
| The status's last error | No erasure touched it | It goes with the divergence reports |
| `divergences-N` of a run on more cores | A lane read those files, and wrote only its own | A start moves their reports, and deletes them |
| The reports of a lane with no shard | Only its own replicas told a lane of an erasure | All of a keeper's lanes hear of it |
| `log/*.damaged` | Only the next recovery deleted them | A purge of the log does too |

**Cost.** Damaged segments are no longer kept for an operator past the next erasure.

**What is left.** An `unowned-*` folder may be a shard's last copy, and no keeper can tell that it is not, so it stays. A keeper with no shard hears of no erasure.

**Tests.** `an_erasure_takes_an_entitys_input_out_of_the_last_error`, `an_erasure_reaches_the_divergence_reports_from_a_run_on_more_cores` and `a_purge_of_the_log_deletes_the_segments_that_a_recovery_set_aside`.

Two cures for `unowned-*` were weighed, and neither was coded. To delete the folder at an erasure would trade a leftover for a loss. To rewrite it, a keeper would have to open shards of an unknown timeline, in which the same name may be a living entity.
So the folder stays, and [the status and the alert name it](files-that-no-erasure-reached.md).
