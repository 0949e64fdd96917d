# A backup counted an entity that its export lacked

**Found by** the crossing test on real processes, once, on a host with a load of 250.

**How it showed.** The first line of an export said 461 entities, and 460 followed. The lines were right. `twinrun backup` and `twinrun restore` print the same count.

**Cause.** The count was the stored states, plus each part on its way that has version 1. But a deletion whose handler makes a call can be delegated, and its tombstone then comes home as a part. The export left that entity out. The count kept its row, or even added one if the deletion was its first commit.

**Wrong guesses.** The first was that a cut holds one part twice, which would also export its sends twice. Then delegation seemed ruled out, as each callee in that test is called once. But a lender counts each repeat of a request as demand until it has lent, so three copies in one pass make it invite. A lane that stalls for about 150 ms reads so many. In the simulator, pauses and held links brought no delegation, while tripling each signal within its message did, and doubling did not. The failed run's backup was not kept, so it is inferred that it went this way.

**Fix.** `Cut::entities` adds one for each part that leaves a state, and subtracts one for each that follows a state. That is every part after version 1, as a deleted entity turns away clients and calls. To look at the entities' rows would take a second pass over the backup.

**Tests.** `a_backup_does_not_count_an_entity_whose_delegated_deletion_is_on_its_way`. Without the fix, 7 of its 8 backups counted 1 to 4 entities too many. The simulator now also exports every backup that it takes, and compares all four counts with the lines.
