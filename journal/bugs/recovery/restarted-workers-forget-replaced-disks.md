# Replaced disks serve again once all workers have restarted

**Fixed, unless every worker has also lost its file.**

**Found by** a model, as the remainder of [the fix for replaced keepers](replaced-keepers-confirm-writes.md).

**How it shows.** `recover` or `disk moved` replaces some disks, and a deposit is confirmed. The keepers stop, every worker restarts, and the former disks start. They give the old balance, and confirm writes on top of it.

**Cause.** The workers kept their fences only in memory.

**Fix.** A worker saves them in [a file](../../../docs/operations/disks.md#what-workers-remember), and reads it before it takes a link. It shows them once on each link before its first report there.
It used to do so at each dispatch of an earlier term, which a fence that outlives a restore would have made every dispatch.

That left two ordinary ways to lose the file. The chart kept it in an `emptyDir`, which every rollout emptied, and now gives each worker a volume of its own.
And the worker wrote it in the background, so a call could be confirmed before any worker had saved the fence. It now reports nothing until the file is synced.

**Cost.** Workers now write one small file, after a recovery or a move only, and stand still for those two syncs. The systemd unit gains a `StateDirectory`.
The chart's workers need volumes, which can tie a pod to a zone or a node. Kubernetes refuses to add one to a StatefulSet that exists, so the upgrade deletes theirs.
A restart of the workers no longer ends the stop that a rehearsal's `recover` causes within their reach. Only `recover` does.

**What remains, and why.** Every worker may be on a new machine or volume, or unable to write its file, while the keepers that took over are down. Then no process and no mounted disk has seen the replacement.
The former disks see, bit for bit, a power cut after which the workers were replaced. No rule can stop one of those runs and serve the other, and the second must serve with no operator.
An effect does not wait for the file. That matters only if every worker dies within those syncs, and the former disks then start.

**Tests.** `replaced_keepers_serve_nothing_after_all_workers_have_restarted` and `the_originals_of_moved_disks_answer_nobody_after_the_workers_restart` in the simulator. The second was expected to fail, and passes unchanged.
`workers_that_have_all_restarted_still_shut_out_the_originals_of_moved_disks` runs it on real processes.
`new_pods_of_workers_shut_out_the_originals_of_moved_volumes` in `testing/kubernetes/check.py` failed with the `emptyDir`. `a_worker_reports_nothing_until_it_has_saved_each_fence` shows the wait.
Three tests with `new_workers` in their names show what remains. They now take the workers' files away.
