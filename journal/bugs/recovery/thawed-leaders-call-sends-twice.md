# A call that a thawed leader and its successor both ran sent twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** A leader was frozen while a transfer waited for it, and the client repeated the key at the next leader, whose credit committed on another shard. That leader and its follower lost their disks.
The old leader thawed, logged the transfer, and was the recovery's source. The payee was credited twice for one debit. `twinrun sends` listed a lost range, but no line named the key.

**Cause.** The recovery commits the old leader's unproven entries, so their sends go out. The mark on them held back only effects, and the search skips a key that has an outcome.

**Fix.** The source cannot know which of its entries were proven, but a receiver can. A log that is merely behind has no send that later leaders lacked, so the receiver takes those first.
A send from the recovered log that comes after a later leader's positions was therefore never confirmed. The recovery flags the sends that it holds, and the receiver parks those that come so.

| Option | Result |
| --- | --- |
| List a key that has two sequels on one entity | Not built. One run may send twice to an entity. |
| List a key that has a sequel from before its own commit | Not built. Clocks may differ by more than a short freeze lasts. |
| Drop the unproven entries | Not built. The source cannot know which of them were proven and confirmed. |
| Park every send that the recovered shard still holds | Not built. Each transfer that was under way would need an operator. |

**Cost.** An operator retries a replaced leader's sends that its successor never made. So too after a second recovery, for the sends that the first one's leader still held.
The receiver's leader reads each flagged send from its row, and starts none early.

**Test.** `a_call_that_a_thawed_leader_and_its_successor_both_ran_sends_once`.
