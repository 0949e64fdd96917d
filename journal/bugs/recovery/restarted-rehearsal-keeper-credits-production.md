# A rehearsal's keeper that hears production first credits production

**Fixed.**

**Found by** a model, as the remainder of [an earlier fix](rehearsal-keeper-joins-production.md).

**How it shows.** A keeper of a rehearsal restarts within reach of two of production's keepers, and takes up their run. It then leads a shard of the rehearsal, and production commits that shard's credits with no debit.

**Cause.** A stream's message names only the run of its shard's leader, although its proof is also a follower's.

**Fix.** Each acknowledgement names its follower's run. A shard's streams send nothing while every follower that has named one has another than the leader's (`hold_streams_of_other_runs`).
[An earlier try](copies-that-start-harm-production.md) went by what the lane had last heard of its peers' views, which could be stale.

**Cost.** 9 bytes in each acknowledgement. After the directory's keepers have restarted together, a shard's sends also wait until its leader and one follower know of a common lineage.

**Test.** `a_rehearsals_keeper_that_starts_within_reach_of_production_credits_nobody` was expected to fail, and passes unchanged. Two such keepers in one shard are two faults, and would still pass.
