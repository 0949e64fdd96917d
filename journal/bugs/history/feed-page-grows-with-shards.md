# A page of the feed grew with the number of shards

**Found by** a model that read the feed. It was reproduced on a cluster of 9 shards, with events of 250 KB.

**How it showed.** A page that should have about 1 MiB of events had one answer from every shard, of up to 384 KiB each. With several hundred shards that would pass the HTTP port's budget of 128 MiB, and the cursor would get 429 for good.

**Cause.** The size was checked between rounds of questions, and a round asks all shards at once.

**Fix.** Answers are taken in turn until the page is full. The other shards keep their positions and marks. Each page starts with another shard, so none is starved.

**Cost.** The answers that do not fit are fetched again, and are held in memory while their round lasts. Asking a few shards at a time was rejected, as it would multiply the round trips of every reader whose events are small.

**Test.** `a_page_of_the_feed_does_not_grow_with_the_number_of_shards` in `crates/twinrun/tests/handlers/feed.rs`.
