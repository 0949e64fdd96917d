# Replaced disks stopped production's payouts by way of the archive

**Fixed, unless every worker is stopped.**

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `disk moved` and a confirmed deposit, the originals ran for 15 s while the workers were paused. The moved disks then started again, and had lost nothing.
But they sent no payout, and `status` asked for a restore.

**Cause.** The originals added a cut, as that did not [wait for a worker](originals-answer-before-the-fence.md). It lacked archived commits, which marks the archive as one whose cluster has been rolled back.

**Fix.** A leader gives the archive no outline of its shard until a worker has answered.

**Cost.** After a keeper's restart, the archive gets no whole cut while all workers are paused or out of reach. No call commits then, but the last commits before the restart and changes to policies wait for that cut.

**What is left.** If every worker is stopped, the originals see an ordinary full stop, and add their cut. A restore to the latest time then keeps every commit of the moved disks.

**Tests.** `the_originals_of_moved_disks_give_the_archive_no_cut_before_they_hear_a_worker`, and `known_issue_the_originals_of_moved_disks_give_the_archive_no_cut_while_all_workers_are_stopped` for what is left.
