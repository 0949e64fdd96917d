# After a lost split, an answered effect stayed pending for good

**Found by** the simulator: seed 43000374 at `36a67622` with the quota's fix, and seed 44001683 at `856e2bae`. The first has a tiny quota, which was blamed and plays no part.

**How it showed.** The entity never heard the bank's answer. The effect was listed as pending, so an operator could neither settle nor withhold it.

**Cause.** Between the rerouting and the release, the parent still logs an effect's answer, but its send to the outcome handler goes to the child. The child took that send and then lost its
whole log. The salvage gave it the parent's row, which waited for the send. The send was listed only as one of a range of lost ones. A settlement's send could be lost in the same way.

**Fix.** When a salvaged child gets its slots, it invokes the outcome handler again for each effect that waits for one and has no send in the queue. No such send can come later: the parent's are ahead
on the same stream, and a shard with slots drops those that are forwarded. The new send is marked as a rerun like any that the child has inherited.

| Option | Verdict |
| --- | --- |
| Send the outcome again | Chosen. The child ends as if the answer had come just before the rerouting. |
| Make the effect `unknown` | It needs the same look at the queue, or a settlement could run the handler a second time. It also drops an answer. |
| The parent keeps such sends in its own queue | It would change every split, and the order of an entity's sends, for a case that needs two lost disks. |

**What is left.** A repair's send that is lost in this way is not made again. Its effect is listed as orphaned, which an operator can settle.

**Test.** `a_child_that_has_lost_its_whole_log_is_told_each_outcome_once`. Seed 44001683 takes the same course up to the salvage, and passes.
