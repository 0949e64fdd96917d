# After a forced recovery, the settlement of a withheld repeat paid its outcome handler's fee again

**Found by** an independent tester (a model), who followed the manual.

**How it showed.** A lost call had paid, and its outcome handler had paid a fee. The caller repeated it, and the operator withheld the payout and settled it as performed. The fee went out again, under a new key.

**Cause.** Only a restored cluster took a withheld effect's handlers for reruns.

**Fix.** A recovered shard keeps the time that it has lost, as a restored one does, and the same rule then holds for both.

**Cost.** On a shard that was ever recovered, an operator must also settle what the handlers of any withheld effect issue.

**Test.** `the_outcome_handler_of_a_repeat_that_is_withheld_after_a_recovery_sends_nothing`.
