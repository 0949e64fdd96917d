# The feed's 410 took with it the commits that stood before the gap

**Found by** an independent tester (a model), on real processes.

**How it showed.** 44 confirmed commits preceded a recovery that undid a split. A reader with `limit=1` got all of them, and then 410. One with `limit=1000` got 410 at once.

**Cause.** A page that had room left asked the shard again, which refused at the gap. The commits that it had gathered were dropped with that refusal.

**Fix.** A page that has commits ends at a shard's refusal, and the request for the next page gets it.

**Cost.** None. Once one shard's position is at its gap, the cursor still expires for all shards.

**Test.** `a_page_ends_with_the_commits_before_a_gap_and_only_one_with_none_is_refused`.
