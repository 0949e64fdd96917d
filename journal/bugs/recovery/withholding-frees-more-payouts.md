# The steps of a restore missed the payouts that a withholding freed

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two timers of one entity each paid inline. After a restore, the first held the entity, so the operator saw and withheld only that. The second became pending afterwards, and was paid again.

Another tester found that a refused payout hides its outcome handler's fallback in the same way.

**Cause.** A restore put only the backup's open effects in doubt. Its sends, timers and suspended invocations made pending ones, and only the manual's steps kept those from being sent.

**Fix.** A replacement with no archive's list marks that work as a rerun, with the code that a forced recovery uses. The first leader of each shard does so once two workers bear out the time, as only then is the lost time known.
Until then it runs no handler and takes no step of a split. That also ends the lost time of a shard that would have split before workers joined.

**Tried first.** The manual's steps were made to repeat until no list had anything new. That protected only those who followed them.

**Cost.** Payouts of that work which the old cluster had not reached are `unknown` too, and an operator must make them by hand. A restored shard runs nothing while its workers' clocks disagree.

**What no restore can know.** A client's retry with an undated key looks like a new call. Its effects are pending until their service is resumed, and the manual keeps one step for them.

**Tests.** `a_backups_sends_and_timers_do_not_pay_again_although_nothing_is_withheld` and `a_restored_standing_order_pays_again_once_it_is_past_the_lost_time`.
