# One stopped shard kept the others' effects from being shown or settled

**Found by** an independent tester (a model), in a fix that no release has had.

**How it showed.** Under atomic calls, with four shards of ten stopped, `effects show` and `effects settle` failed on all six that served.

**Cause.** Lists wait for the parts of confirmed calls, and so for every loan of their shard. A question about one effect did too.

**Fix.** It waits only if the effect has no row yet, or its own entity is lent.

**Test.** `a_question_about_one_effect_waits_for_no_other_entitys_loan`.

**Cost.** None.
