# The feed gave commits that a recovery had undone

**Found by** the simulator, whose `History` check then excused such commits just before a gap.

**How it showed.** A leader was cut off with a debit in its log. Its shard split, the other two disks were lost, and `recover` committed the debit.
The child kept its own rows, so the account never had it. The feed gave it all the same, and only then expired the cursor.

**Cause.** The gap was written at the salvage's end, behind those commits. A reader could also get them before the salvage began.

**Fix.** The parent sends its child a seal of each commit on its last 128 pages, and the child says where its own copy parts from them. From there on, a cursor expires at each commit to an entity that has moved.
A recovered shard feeds nothing until the search has found that each slot has one owner. The checker's excuse is gone.

**Rejected.** Expiring every cursor before the gap at once, which takes sound commits from a reader that is behind. Leaving the undone commits out, as the pages' seals and the cursors' marks cover them.

**Cost.** The feed gets 503 from a forced recovery until `recover` has ended. Pages that have moved to the archive [took another fix](feed-expires-early-after-a-lost-split.md).
A gap that release 0.5 wrote stays as it is.

**Tests.** `the_feed_gives_no_commit_that_only_the_recovered_parent_has` and `the_feed_of_a_recovered_shard_waits_until_no_child_can_turn_up`.
