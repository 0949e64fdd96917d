# A restored shard stopped for good after one lost disk

**Found by** the simulator, in seed 54004667 of `5b84dc72`. One keeper never became ready.

**How it showed.** Just after a restore, two keepers held a shard's founding and were made its voters. One of them lost its disk, and the third restarted before it had synced that entry.
The third would not vote on one keeper's word for an election, and the empty keeper could not tell it that a disk was lost, as the directory had yet to hear that the shard had started.

**Cause.** The first voters are to be promoted only [once every founder holds the founding](founding-without-a-keeper.md). The leader took a log with any commit for one that had had voters,
but a restored or migrated store has commits from before its founding. The model checker missed that, as its inherited entries are not in a store.

**Fix.** A log whose committed membership lists nobody has never had voters either.

**Cost.** A keeper that a restore left out, or that is empty or far behind in an upgrade from release 0.1, must copy a shard before that shard first serves. The other two used to go ahead once it had voted.

**Tests.** `testing/sim/tests/cases/foundings.rs`. The first fails without the fix, and the second shows that such a copy needs no voters.
