# A half-deleted timeline stopped every replacing restore

**Found by** an independent tester (a model), on real processes.

**How it showed.** While only the fence was left of a replaced timeline's cuts, `restore --replaces` of any timeline in that archive was refused.

**Cause.** A fence does not say when its timeline ended. So it could be that of a successor, whose payouts the restore must list.

**Fix.** Keepers copy the last cut of each fenced timeline into their own timeline's folder, when they start and once an hour. A restore that cannot read a timeline goes by that copy.

**Not chosen.** Release 0.5 would take a fence with more content for a damaged cut, and not stop. A note beside the fence could be deleted before it.

**Cost.** One small object for each pair of timelines. A restore is still refused, with the way out, for a successor, and for a timeline that was half deleted before a keeper of release 0.6 looked at it.

**Test.** `successors::a_half_deleted_timeline_stops_a_restore_only_if_it_may_have_carried_on_the_books`, in the `backup` tests.
