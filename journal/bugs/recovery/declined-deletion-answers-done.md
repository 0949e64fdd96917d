# After a restore, the key of a declined deletion answered 200

**Found by** an independent tester (a model), in the fix for a deletion that waited at the cut.

**How it showed.** A deletion waited for its inline payout at the cut, and was later declined. The entity was then deleted under another key. After a restore to that cut, the first key said that it had deleted it.

**Cause.** Any later deletion of the entity counted as that of the suspended invocation.

**Fix.** The restore compares their keys.

**Cost.** With `--ignore-later` the later deletion's key is not known, so the suspended one answers that it ended without a commit.

**Test.** `a_suspended_deletion_succeeds_only_if_the_restore_repeats_it`.
