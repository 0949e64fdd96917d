# During a split, complete lists lacked rows and an open effect was not found

**Found by** models that tested release 0.3, with no fault.

**How it showed.** Of 150 pending payouts, a list with `next: null` had as few as 78. Lookups of open effects answered 404.

**Cause.** The parent answered without the rows that had moved, and the client stopped at the last shard of its own view, which did not have the child yet. The view that it fetched from the parent's keeper came from another lane, and could be as old.

**Fix.** A page says which slots its shard held, and a lookup that finds nothing asks for them. The client goes on only with a view that has those splits. A list's cursor carries the count of shards, as the next page may go to another keeper. The feed waits for such a view too.

Asking the directory at the end of each list was rejected: lists would fail whenever it has no leader, and a deposed leader's view may be old.

**Cost.** One more question, which is not logged, for each shard in which a lookup finds nothing, and for each that is brought a worker's report.

**Test.** `lists_and_lookups_lack_no_effect_while_shards_split` in `crates/twinrun/tests/api/history.rs`. The bug is a race, so the test can pass without the fix.
