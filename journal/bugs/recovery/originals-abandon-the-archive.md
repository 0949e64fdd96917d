# Replaced disks stopped production's payouts by way of the archive

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `disk moved` and a confirmed deposit, the originals ran for 15 s while the workers were paused. The moved disks then started again, and had lost nothing.
But they sent no payout, and `status` asked for a restore.

**Cause.** The originals added a cut, as that did not [wait for a worker](originals-answer-before-the-fence.md). It lacked archived commits, which marks the archive as one whose cluster has been rolled back.

**Fix.** A leader gives the archive no outline of its shard until a worker has answered.

**Cost.** After a keeper's restart, the archive gets no whole cut while all workers are paused or out of reach. No call commits then, but the last commits before the restart and changes to policies wait for that cut.

**If every worker was stopped,** the originals saw an ordinary full stop, and still added their cut. They now [wait for the last cut](old-disks-serve-beside-an-archive.md), which they lack.

**Tests.** `the_originals_of_moved_disks_give_the_archive_no_cut_before_they_hear_a_worker`, and `known_issue_the_originals_of_moved_disks_give_the_archive_no_cut_while_all_workers_are_stopped` for what is left.
