# A recovered parent sent credits whose debits its child never had

**Found by** the simulator, which then excused it, and by an independent tester (a model) who read that excuse.

**How it showed.** A leader that was cut off logged a transfer. The other two keepers split the shard, and lost their disks. The recovery committed the transfer in the parent, and its credit went out.
The child kept its own rows, which had no debit. One line with no size was all that the operator got, and the simulator let it stand for any number of half transfers.

**Cause.** The parent offered every send in its streams, although it no longer spoke for the moved entities. It also fired their due timers in the entry that began the salvage.

**Fix.** A recovered shard's first item marks the sends that it holds of the entities that are moving or have moved. A receiver that takes such a send parks it, and the operator retries it only if the sender's history has its commit.
No timer fires in the entry that begins a salvage. At a handover the parent tells the child where its stream to itself ends, and the child tells that back, so the line has a size.
The simulator's two excuses are gone: a credit with no debit must come from a shard that lost commits, and the line covers only as many halves as it says.

| Option | Result |
| --- | --- |
| Hold the parent's streams until the child has answered | Not built. It stops the sends of all the parent's entities while the child is down, and the held sends still need a verdict. |
| Drop those sends | Not built. Some are real, as their receiver may have lost commits too. |
| Mark them, and have the receiver park them | Chosen. |

**Cost.** If the child turns out to take the parent's rows, the sends that were on their way are parked for nothing, and wait for a retry. Protocol 8 has one more log item, two messages between shards and two rows.
For a split that release 0.5 made, the line still has no size.

**What is left.** The feed still gives the undone debits just before its gap, at which the reader's cursor expires: `known_issue_the_feed_gives_no_commit_that_only_the_recovered_parent_has`.
No row says where the two logs parted, and pages cannot be changed once they are in a span. [Atomic calls](recoveries-beside-splits-pay-twice.md) that such entries decided are now listed.

**Tests.** `a_credit_waits_for_an_operator_if_only_the_recovered_parent_has_its_debit` and `a_recovered_parent_does_not_fire_the_timers_that_its_child_has_fired` in `testing/sim/tests/cases/salvages.rs`, and `--lost-split`.
