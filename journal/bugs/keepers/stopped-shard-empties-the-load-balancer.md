# One stopped shard took every keeper out of the load balancer

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two of four keepers died, and half the shards still served. Neither survivor passed `/healthz`, so a load balancer or the chart's service had no keeper left.

**Cause.** One check answered two questions: whether the next keeper may be restarted, and whether this one can take calls.

**Fix.** `/healthz` is unchanged. A load balancer uses `/healthz/serving`, which a keeper passes while it votes in any shard that serves. Kubernetes has one readiness for its service,
its updates and its evictions, so the chart uses `/healthz/voting`. That excuses only a stopped shard in which this keeper still has its vote.

| Also considered for the chart | Why not |
| --- | --- |
| Publishing pods that are not ready | A dead node's pod would get a share of the calls for as long as it is listed. |
| `/healthz/serving` as readiness | An eviction would not wait for a keeper that is rebuilding one replica, and would stop that shard. |

**Cost.** Two more paths. A keeper that restarts while one of its shards has stopped stays out of the chart's service until that shard is back. If all do, the service is empty, and callers need the pods' own names.

**Test.** `a_stopped_shard_leaves_a_load_balancer_the_keepers_of_the_others` in `crates/twinrun/tests/api/nodes_down.rs`.
