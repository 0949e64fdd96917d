# A keeper that left Prometheus's targets raised no alert

**Found by** an independent tester (a model), with a real Prometheus.

**How it showed.** A pod that cannot be placed has no address, and so is no target. No alert fired for one such keeper, or for all three.

**Cause.** `KeeperDown` needs an `up` series that is 0, and a missing target has none.

**Fix.** Each keeper reports how many keepers the cluster has. `KeeperMissing` fires if there are fewer targets, or none.

**Also considered.** Comparing with the targets of an hour ago needs no metric, but falls silent after that hour, and pages for a keeper that was removed on purpose.

**Tests.** `deploy/alerts.test.yaml`.
