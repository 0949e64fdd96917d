# An upgrade from release 0.1 drew two timelines

**Found by** a model that tested this build on real processes.

**How it showed.** A cluster had had over 17 builds, and one keeper was down during the last deployment. After the upgrade the others refused it as another cluster's, and no shard served.

**Cause.** Each keeper derived the timeline from the oldest build in its saved view. Release 0.1 keeps 16 retired builds, so that changes with each deployment.

**A fix that lost data, and is undone.** In `ab085ec` a keeper that might have forgotten a build derived nothing, and joined a peer's timeline or had one drawn. A model that tried to break that
started one keeper on the disk of another cluster with the same credentials. Release 0.1's logs have no lineage, so that disk won each founding election, and all 100 balances were replaced. Deriving the timeline is
what keeps such disks apart, and the old bug was only a stop.

**Still open.** Nothing else in a view of release 0.1 is both fixed and different between two clusters with the same credentials. Keepers could show each other all the builds that they remember, and join only with
those that share one. That changes how every keeper enters a cluster, for a stop that loses nothing and that one step of the upgrade avoids, so we did not build it.

**Tests.** `clusters_that_have_had_many_builds_keep_apart_at_the_upgrade`. `keepers_that_remember_different_builds_get_one_timeline` shows what is open, and is expected to fail.
