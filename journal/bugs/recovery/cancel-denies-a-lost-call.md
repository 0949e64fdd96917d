# `cancel` said true for a key that was known to have run

**Found by** an independent tester (a model), on real processes.

**How it showed.** A restore from the archive listed a payout with its caller's key, and `twinrun recover` listed a lost transfer by its key. Each caller cancelled its key, got
`{"cancelled": true}`, and paid under a new one. The bank paid twice, and the payee was credited twice.

**Cause.** A cancellation and a recall looked only for an outcome, a suspension and a delegation. The restore's row for the key was read only by a repeat, and the recovery's line only by the leader.

**Fix.** The search of a recovery leaves a row for the key of each lost or half-done call, which outlasts its line. A key with that row or the restore's is never said to be unused or cancelled.
A cancellation still ends it, as the runbooks need, and it is then answered with `key_expired`, which every client already reads as "may have committed". Until then a recall gets 503.

So does a limited token's cancellation. Nothing says which handler ran, so that token may not end the key for others, and `key_expired` would be untrue if it ended it only for itself.

**Tests.** `a_key_that_may_have_run_in_lost_commits_is_never_said_to_be_unused_or_cancelled`, `the_withdrawn_repeat_of_a_lost_call_is_ended_but_not_said_to_be_cancelled` and
`the_key_of_a_lost_or_half_done_call_has_ended_but_is_never_said_to_be_cancelled`.
The simulator's check of lost commits and the audit of a lost site took "unused" for the recall of a listed key. They now require the 503, and still require an answer for every other key.

**Cost.** One row for each listed call, kept for good, and two lookups for a recall of an unused or cancelled key. `twinrun cancel` of such a key exits with 11.

**Since then.** Release 0.7 ends such a key at once, and [doubts every other undated key](repeat-of-a-lost-call-pays-again.md) too.
