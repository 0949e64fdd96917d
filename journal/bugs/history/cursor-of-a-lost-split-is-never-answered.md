# A feed's cursor from after a lost split got 503 for ever

It was a known issue, whose cause an independent tester (a model) found by reading. If `recover` lost a whole split, a cursor that named the child asked a shard that no longer existed. Its reader never learnt that it held lost commits.

A reader whose view lacks a shard of the cursor now asks each shard of that view, through its log, which slots it holds. If they hold all, the split is lost, and the answer is 410. Otherwise it waits for a newer view.
To go by the directory's view alone was rejected, as a recovered directory can forget a split that its shards still have.

It costs nothing unless the view lacks a shard, and changes no format.

Test: `a_feed_cursor_from_after_a_lost_split_expires` in `crates/twinrun/tests/deployment/recoveries.rs`.
