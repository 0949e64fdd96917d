# A restored cluster made the lookups that were queued in its backup

**Found by** an independent tester (a model), on real processes.

**How it showed.** A payout was unknown, and its lookup was queued at the cut. The restored cluster asked the bank once it was resumed. It dropped the answer, so no money moved.

**Cause.** A restore ends an effect's lookups in its row, but the send that had been posted stayed in the queue. A forced recovery and a withholding left it there too.

**Fix.** The leader reads the effect's row just before a worker would ask the service. If it allows no lookups, the leader parks the send, and replicas end it, as they do a cancelled timer.

**Test.** `a_restored_cluster_drops_the_lookups_that_were_queued_in_its_backup`.

**Cost.** One read of a row for each lookup.
