# The archive takes log entries from a rehearsal's disk

The simulator showed it in seed 4001465 of commit `16388079`, and again in seed 106, which is one of the test suite's. There the check at the next cold start then stopped the shard.

A keeper starts on a disk from a rehearsal, whose log parts from production's at entry 329 and goes on in term 6. Production also elects a term 6. The archiver asks that follower for the entries after 329 and up to entry 340 of term 6.
Both IDs match, so it gives the rehearsal's entries, although it has just logged that its disk counts for nothing. The cut is stored, and is said to be restorable.
Every keeper then refuses the next stretch of the log, so no cut follows and all effects wait. By reading, a restore of that last cut fails too, as its log does not lead to the proven head.

**The cause.** The archiver took a term and an index for an entry's identity at the end of a stretch.

**The cure.** The archiver sends the leader's lineage with its question, and a replica whose own conflicts with that gives nothing. To refuse only on a disk that counts for nothing would leave a race.

## Other stops in the same sweep

Twelve of about 2,600 seeds failed at that commit. These are not traced.

| Seeds | What happens |
| --- | --- |
| 4001467, 4002044, 4002419 | An effect that a split's parent had just claimed stays pending after both shards are recovered and the split is salvaged. In the first, the parent had logged the answer just before it released its slots. By reading, the send to the outcome handler was then lost on its way to the child, so the row waits to be judged for ever. |
| 4002596 | Just after another keeper's disk is swapped, a leader says that its own has forgotten commits that the archive has, and the shard never serves again. It may be the bug above. |
| 4002212 | `recover` never ends. The simulator's empty disks may have founded the directory again, which real keepers would not. |
