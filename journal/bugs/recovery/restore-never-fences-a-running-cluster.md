# A restore from afar never fenced a cluster that was running

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a cut every 100 ms, and 70 ms for each of its requests, `restore --replaces` had not ended after 60 s, and the old cluster served on.

**Cause.** The fence takes the next cut's number. The restore walked towards it one cut at a time, more slowly than cuts were added.

**Fix.** In `crates/archive/src/fencing.rs`, a restore that finds a new cut goes to the last by listing, and writes `fence-request`. Keepers look for that once a second, and exit. The fence is still what makes the restore safe.
A quicker walk would only have moved the limit. Fences at several numbers at once could leave gaps, which look like lost cuts.

**Test.** `a_cluster_stops_although_it_wins_every_race_for_the_next_cut`, which failed while keepers ignored the request.

**Cost.** One more request a second from each keeper. A restore that is killed between the request and the fence has stopped the cluster, and must be run again.
