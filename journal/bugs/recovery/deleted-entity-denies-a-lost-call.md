# The repeat of a paid key heard that nothing ran

**Found by** an independent tester (a model), on real processes.

**How it showed.** An account was paid out and deleted. The cluster was restored to before both, and listed the payout with its key. The repeat of that key got `entity_deleted`, which says that nothing ran.

**Cause.** The restore repeats the deletion. Only a recall, a cancellation and a withdrawal asked whether [the key had run in lost commits](cancel-denies-a-lost-call.md), and a refusal did not.

**Fix.** Such a call can never run again, so the shard ends its key as a cancellation would. The caller gets 503, and then `key_expired`. A repeated deletion still succeeds.

**Test.** `the_repeat_of_a_lost_call_at_a_deleted_entity_is_not_told_that_nothing_ran`.

**Cost.** Two lookups for each call to a deleted entity, and one more request for such a repeat.
