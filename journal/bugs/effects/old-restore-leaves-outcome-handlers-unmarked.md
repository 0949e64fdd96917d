# After a restore by release 0.5 or earlier, a settlement could send an outcome handler's effects again

**Found by** an independent tester (a model), by reading.

**How it showed.** In a test of the shard: an effect is restored under 0.5 and settled under 0.6. Its outcome handler's payout is sent, although the replaced cluster may have sent it under another key.

**Cause.** Only a restore by 0.6 marks an effect's handlers as reruns.

**Fix.** A restore now records on each effect that it has considered this. In a restored cluster, an effect that was left to an operator and lacks the record counts as perhaps told since its issue.
A call that the old release had already queued or begun gets its mark from that row as it runs, and its inline effect is not claimed.

**Cost.** An old row does not show who stopped it. So in a restored cluster the same holds for an effect that 0.4 issued or 0.5 withheld, and an operator must settle what its handlers issue.
An effect's row has a new extra field, from protocol 8 on.

**Tests.** `an_outcome_handler_sends_nothing_after_a_restore_by_an_earlier_release` and `an_outcome_handler_that_an_earlier_release_queued_after_a_restore_sends_nothing` in `crates/shard/src/tests/restores.rs`.
