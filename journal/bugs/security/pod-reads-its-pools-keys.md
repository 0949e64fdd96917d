# A pod reads its whole pool's keys, and has no temporary folder

**Found by** an independent tester (a model), by reading.

**How it showed.** One worker's pod could pose as a whole crew. A restore from an archive failed on the read-only `/tmp`.

**Cause.** The pods of a StatefulSet have one template, which mounted the pool's whole secret, and set no `TMPDIR`.

**Fix.** A pod mounts only its own file, by `subPathExpr`. A keeper's `TMPDIR` is its volume.

**Cost.** Kubernetes does not renew such a file, so a new certificate needs a rolling restart. A sidecar could copy it, but would hold all the keys beside the handlers, in a pod that shares its processes.

**Tests.** `crates/twinrun/tests/handlers/chart.rs`, and `lost_volumes_wait_for_a_restore` in `testing/kubernetes/check.py`.
