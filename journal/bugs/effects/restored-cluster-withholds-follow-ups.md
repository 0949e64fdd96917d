# In a cluster that was once restored, the handler of any unknown effect could send nothing

**Found by** an independent tester (a model). It came with [the fix for restores by earlier releases](old-restore-leaves-outcome-handlers-unmarked.md).

**How it showed.** Long after a restore, the bank dropped a payout's connection, and an operator settled it. The fee that its outcome handler issued was never sent, with the false reason that lost commits may have sent it.

**Cause.** An effect that is stopped and has no lookups passed for one that an old restore had left. Any unknown effect that names no lookup ends up so.

**Fix.** A restored cluster marks each effect that it issues as needing no such guess.

**Cost.** One more byte in each effect's row, in restored clusters.

**Test.** `the_outcome_of_an_effect_that_a_restored_cluster_itself_left_unknown_is_no_rerun`.
