# An upgrade from release 0.1 drew two timelines

**Found by** a model that tested this build on real processes.

**How it showed.** A cluster had had over 17 builds, and one keeper was down during the last deployment. After the upgrade the others refused it as another cluster's, and no shard served.

**Cause.** Each keeper derived the timeline from the oldest build in its saved view. Release 0.1 keeps 16 retired builds, so that changes with each deployment.

**Fix.** A keeper that may have forgotten a build derives nothing. It joins a peer that has a timeline, or else the first founder draws one, as after a restore.

**Still open.** That draw needs the founders to hold the shards. A cluster with added or replaced keepers derives its timeline as before, since it would otherwise never start. Nothing else in a view of release 0.1 is both fixed
and different between two clusters with the same credentials. Deriving from the cluster's name would let those mix, which is worse than a stop.

**Cost.** Such an upgrade serves no shard until every founder has started.

**Tests.** `founders_that_remember_different_builds_get_one_timeline`. `later_keepers_that_remember_different_builds_get_one_timeline` shows what is open, and is expected to fail.
