# An erasure left a deleted entity's events on the replicas, if the leader had lost that page

**Found by** seed 930011537 of `--lockers`.

**How it showed.** Five minutes after a deletion, a page of history still had the locker's secret, and no erasure was due.

**Cause.** A keeper had lost a row in a way that no checksum shows, and was elected before its scrub noticed. Its search named the rows that it had, and ended the erasure.
150 ms later the scrub found the damage, and the keeper copied the page back from a peer. Replicas check each row that a leader names, but nothing checked that it had named them all.

**Fix.** `Tables::scan` now fails at its end unless its rows add up to the agreed sum. The leader then rebuilds its store, and the next one searches again. That costs one hash for each row.
A split's copy had such a check of its own, which is gone. A salvage had none, so by reading, it could have left an entity out of a child. It now has the same check.

**Test.** `a_page_that_the_leader_has_lost_is_still_erased_on_the_other_replicas` in `crates/shard/src/tests/erasures.rs`. No test damages a leader during a salvage.
