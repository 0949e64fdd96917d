# A keeper passed for ready without a child that it had never opened

**Found by** comparing `/healthz` with `safe-to-stop`, and then shown in the simulator, on splits that fork their store.

**Cause.** A keeper opens a replica only by a view that it has saved. `/healthz` left out an unopened replica that was given to the keeper while it ran, so as not to fail at each move or split.
But a forked child starts with two keepers. A third that could not save its view stayed ready while the child served without it.

**Fix.** An unopened replica counts once its shard counts on it. `View::counts_on` decides that, for `safe-to-stop` too.

**Rejected.** Counting every unopened replica: all three keepers would leave the load balancer together as a split begins.
