# The upgrade took a finished recovery of release 0.4 for a new one

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster had once had a forced recovery under release 0.2, 0.3 or 0.4. After an orderly upgrade, all 12 confirmed payouts were `unknown` and never sent, and atomic calls got 503.

**Cause.** A new leader compared its log's count of recoveries with a row that only release 0.5 began to write.

**Fix.** The entry of a forced election now has a version, and leaves a row. A shard with neither row has no new recovery.
The version of the entry before could not decide it, as the first entry of every term was empty, and counted as one of release 0.2.

**Test.** `a_recovery_is_new_only_if_it_was_forced_after_the_upgrade`.

**Cost.** One row in a recovered shard. A shard's first recovery counts as finished if an earlier release forced it, so `recover` must end before the upgrade.
