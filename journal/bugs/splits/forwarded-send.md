# After `recover`, a send that a split's parent forwarded ran twice

A model that read the code suspected it. Another showed it in the shard's own tests, and not on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A parent was recovered from a log that ended before its split. A sender offered a batch again, which the child had inherited, and the child got its send a second time. | The parent posted every send for a moved entity afresh, under a new ID. | The send keeps its ID, so the child ignores one that it still holds or has refused. A committed send leaves no record, so one from a parent that was ever recovered is parked for an operator. An outcome or a repair is dropped, as the child has the effect's row. |
| A sender had forgotten the split. The child reported its send as committed while the forwarded copy still waited, or was to be declined. | The child did not know the original ID, and takes a send that it does not hold for committed. | The same ID. |
| The sender asked while the send was between the parent and the child, and the child reported it as committed. The caller got its success even if the send was later declined. | The child could not tell a send that had yet to arrive from one that it had inherited and committed. | Before it reports on a send that another shard took, the child posts a *trace* to that shard, which passes it back by the stream that a forwarded send takes. It reports when the trace arrives. |

**Rejected.** Having only a recovered sender ask by way of the parent. Its entity can move on to a shard that was never recovered, and the child would still answer wrongly if it was asked.

**Cost.** Protocol 6 gains two messages between shards. An operator must look at such parked sends, also when they had never run. If the report of an inherited send is lost or comes too early,
the next takes two more hops, and waits for the parent to have a leader.

**Tests.** In `crates/shard/src/split/tests.rs`: `a_parent_that_lost_its_split_does_not_have_the_child_run_a_send_again`, `a_forwarded_send_is_not_reported_as_committed_while_it_waits_in_the_child`,
`a_forwarded_send_is_not_reported_as_committed_while_it_is_on_its_way` and `a_forwarded_send_is_reported_again_once_it_has_committed`.
