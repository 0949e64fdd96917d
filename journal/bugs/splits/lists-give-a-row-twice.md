# A list gave a row twice during a split

**Found by** an independent tester (a model).

**How it showed.** `GET /v1/timers` listed a timer twice. Effects and sends share its paging.

**Cause.** The cursor walked the shards by number, each from its start. A split's child has the highest number, so its rows were listed again although the parent had given them.

**Fix.** A listing walks the shards that it began with. When a page shows that its shard has lost slots, the cursor notes the child with the key at which that page began, and reads the child from there. Rows keep their keys as they move.
A child that splits off after its parent's last page is left out. Dropping repeats by their keys was rejected, as the cursor would have to hold every key listed so far.

**Cost.** A cursor grows by one key for each such split. Cursors of earlier releases still work.

**Test.** `a_list_has_each_timer_once_although_shards_split_between_its_pages`, which also checks that none is missed.
