# After an upgrade, a new declaration of deduplication covered an attempt that release 0.5 made without one

**Found by** an independent tester (a model), who tested [the fix for a first declaration](declaration-covers-an-earlier-attempt.md).

**How it showed.** Release 0.5 was killed while a payout was with a bank that was not declared to deduplicate. An operator declared it after the new keepers had started, and before the workers did.
The payout was sent again, under a key that the bank may never have recorded.

**Cause.** Release 0.5 records the time of every first attempt. The new code took that time as proof that the service was declared then.

**Fix.** From version 8, an effect that may have been performed is sent again only if its row has the window of its first attempt. Rows of earlier releases have none. Older entries replay as they did.

**Rejected.** Clearing that time at the upgrade for services that are not declared. Release 0.5 may itself have had the declaration, or a longer window, only after the attempt.

**Tests.** `no_declaration_covers_an_attempt_from_before_the_upgrade`, and a case of `a_leader_logs_what_each_row_needs_and_says_why_it_waits`.

**Cost.** An effect that an earlier release left in doubt becomes `unknown`, even if its service has always deduplicated. A lookup or an operator must settle it. That holds for one in a restored backup of such a release too.
