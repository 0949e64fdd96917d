# A recovered spare stopped atomic calls once it had slots

An independent tester (a model) recovered a cluster that had a spare shard of release 0.4, and later split a shard. The new shard's atomic calls got 503 and waited for a search that had long ended.

A leader pauses calls if its log has had more recoveries than its rows record, and only a shard with slots recorded them. So the first leader after the adoption took the old recovery for a new one.

A shard with no slots now records its recoveries as searched, when a search resumes it or a split claims it. A shard that is only then claimed has made no commit, unless its parent has lost that split too, and the parent's search covers that.
To record them at the recovery itself was rejected: a child that has lost its adoption may have lost parts, and the rows that it is sent again can replace its pause.

It adds one kind of row in protocol 8, and costs nothing else.

Test: `a_spare_that_was_recovered_makes_calls_once_it_has_slots` in `testing/sim/src/purses/search_tests.rs`. No test covers a child that a search resumes.
