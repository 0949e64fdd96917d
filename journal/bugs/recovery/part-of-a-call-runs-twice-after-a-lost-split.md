# After a lost split, a call kept one debit and two credits

**Found by** the simulator: seed 731500070 of `--lost-split --purses`, one of 200, and seed 993000154, one of 1,000.

**How it showed.** Order 28 has two parts. Its caller's part stands once, and its callee's twice. `twinrun sends` lists the call as half done, and names one credit as all that remains.
An operator who completes it moves the money twice.

**Cause.** The recovery committed the delegation of a leader that was cut off, whose successor had run the same call. The host took it before the search had paused its shard, and ran the call again.
[Such a leader's sends are parked](thawed-leaders-call-sends-twice.md), but delegations were left out of that rule.

**Tried.** The host's replicas dropped such a delegation as they took it. Its leader had already begun to run it, so seed 994000274 logged a void item.

**Fix.** The host's leader withdraws a delegation that has a recovery's mark, as it does with all once the search has paused it. The caller's shard takes no new key until that search has ended.

**Cost.** Such a call's client must repeat it.

**Test.** `no_part_of_a_call_stands_twice_after_a_lost_split` runs both seeds. It shows the bug only while they keep their course.
