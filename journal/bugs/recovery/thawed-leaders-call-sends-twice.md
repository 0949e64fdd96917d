# A call that a thawed leader and its successor both ran sends twice

**Found by** an independent tester (a model), on real processes. It is still open.

**How it shows.** A leader is frozen while a transfer waits for it, and the client repeats the key at the next leader, whose credit commits on another shard. That leader and its follower lose their disks.
The old leader thaws, logs the transfer, and is the recovery's source. The payee is credited twice for one debit. `twinrun sends` lists a lost range, but no line names the key.

**Cause.** The recovery commits the old leader's unproven entries, so their sends go out. The mark on them holds back only effects, and the search skips a key that has an outcome.

| Option | Result |
| --- | --- |
| List a key that has two sequels on one entity | Not built. One run may send twice to an entity. |
| List a key that has a sequel from before its own commit | Not built. Clocks may differ by more than a short freeze lasts. |
| Drop the unproven entries | Not built. The source cannot know which of them were proven and confirmed. |
| Park every send that the recovered shard still holds | Not built. It would stop the second credit, but each transfer that was under way would need an operator. |

**Test.** `known_issue_a_call_that_a_thawed_leader_and_its_successor_both_ran_sends_once_or_is_listed` is expected to fail.
