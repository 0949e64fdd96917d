# A recovery let a credit run whose debit only a cut-off leader had made

**Found by** the simulator: seeds 1004000827, 1004000844, 1005000896 and 1005000975 of `--lost-split --spare`.

**How it showed.** `Losses` said that there was no such loss as a listed `(lost call)`. The caller's shard had lost nothing.

**Cause.** A parent's leader was cut off, and logged a transfer that no other replica got. Its successor split the shard. The old leader saw that in its view, and logged the start of a salvage, which releases the slots.
The recovery committed both entries. It disowns the sends of the entities that have moved, but looked only among those that the log still owned. So the credit stayed an ordinary send, although the child never had its debit.
It ran, or was parked with advice to retry it. The line was true, and the half transfer was the recovery's own doing.

**Fix.** `disowned::mark` also counts the slots that an unfinished salvage has released. The checker is unchanged.

**Cost.** If a shard is recovered in the middle of a salvage, the sends that it still holds of the released entities wait for an operator, as in the middle of a split.

**Test.** `a_send_is_disowned_although_the_recovered_log_has_begun_the_salvage`.
