# After `recover`, a send that a split's parent forwarded ran twice

A model that read the code suspected it. Another showed it in the shard's own tests, and not on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A parent was recovered from a log that ended before its split. A sender offered a batch again, which the child had inherited, and the child got its send a second time. | The parent posted every send for a moved entity afresh, under a new ID. | The send keeps its ID, so the child ignores one that it still holds or has refused. A committed send leaves no record, so one from a parent that was ever recovered is parked for an operator. An outcome or a repair is dropped, as the child has the effect's row. |
| A sender had forgotten the split. The child reported its send as committed while the forwarded copy still waited, or was to be declined. | The child did not know the original ID, and takes a send that it does not hold for committed. | The same ID. |

**Cost.** Protocol 6 gains a message between shards. An operator must look at such parked sends, also when they had never run.

**Still open.** If the sender asks while the send is between the parent and the child, the child reports it as committed. The caller then gets its success early, even if the send is later declined. The send is not lost.
Closing that needs the child to know that the parent has nothing more to pass on, for every inherited send that it is asked about.

**Tests.** `a_parent_that_lost_its_split_does_not_have_the_child_run_a_send_again` and `a_forwarded_send_is_not_reported_as_committed_while_it_waits_in_the_child` in `crates/shard/src/split/tests.rs`.
Expected to fail: `a_forwarded_send_is_not_reported_as_committed_while_it_is_on_its_way`.
