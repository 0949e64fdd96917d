# One lawful batch deposed leaders, or grew a keeper by gigabytes

**Found by** an independent tester (a model), with a `read` token.

**How it showed.** A batch of 10,000 reads of three accounts caused 7 to 10 elections, and so did 200 reads of 1,000 names. A batch of 10,000 pages of history grew a keeper by over 2 GB.

**Causes.**

- A leader went through all its open reads for each answer to a survey, and at each poll. It took 16,384 reads whatever their width, and each resend of a slow read opened another.
- The HTTP port charged an answer only once it was whole, so any number of half-built pages were held.
- A leader charged a question about history 128 bytes for each commit, though one commit can fill an answer.

**Fix.**

- A leader finds a read by its survey or its time, and ignores a resend. Reads are charged by their names, under the rule of the leader's budget, and the excess gets 429.
- Every route that is more than one question to one shard is charged before it asks anything (`crates/http/src/gathering.rs`). That is the default arm, so a new route is charged too. A request waits in line, and gets 429 when its wait ends.
  A batch has a quarter of the room and a token half. A follower of the feed holds none while it waits, and takes it again before it reads.
- A question about history is charged a whole answer.

The room is beside the budget for bodies, and not in it, so a flood of pages cannot refuse a batch of payments. A page is charged in advance, as a charge that grew would let 10,000 first answers in at once.

**Measured** in a debug build, with 3 keepers, 3 shards and 6 workers on 4 cores of a busy host, once each. A batch row is ten batches at once, of which the port refuses up to four whole. Any other row is 2,000 connections.
A run was stopped at 2 GB. The figure is the growth of the keeper that grew most.

| Route | Before | Elections | After | Elections |
| --- | --- | --- | --- | --- |
| Batches of 10,000 reads of 3 | 506 MB, all 503 | not counted; a call took 4.8 s | 192 MB | 0 |
| Batches of 200 reads of 1,000 | 946 MB, all 503 | 9 | 192 MB | 0 |
| Batches of reads of 2, with 1 MB of state | | | 711 MB | 0 |
| Batches of histories of 1 MB | over 2 GB | | 256 MB | 0 |
| Batches of histories of one commit of 240 KB | over 2 GB | | 224 MB | 0 |
| Batches of states of 1 MB | | | 419 MB | 0 |
| Batches of recalls of 200 KB | | | 292 MB | 0 |
| Batches of queries of 200 KB | | | 289 MB | 0 |
| A history of 1 MB | 1,889 MB | 0 | 128 MB | 0 |
| The feed | 1,157 MB | 0 | 128 MB | 0 |
| Followers, woken by one commit of 240 KB | 616 MB | 5 | 129 MB | 0 |
| A listing of 5,000 long names | 160 MB | 0 | 128 MB | 0 |
| The audit log, 1,000 records | | | 97 MB | 0 |
| `/v1/cluster`, `/metrics` | | | 64 MB | 0 |
| 1,000 timers of 100 KB | | | 996 MB | 0 |
| 1,000 effects of 100 KB | | | 872 MB | 0 |

An empty cell was not measured, and nor were exports.

**Also tried.** At 2 KiB a name the port let in more reads than a shard takes, and five in six of one batch got 429. At 10 KiB all get 200.
Charging a read's states while their types are checked gave 594 MB in place of 711, which is within the noise, so it was left out.

The rows of operators' lists above are from before their pages ended at 1 MiB. With that limit, timers took 218 MB and effects 186 MB.

**Still open.** A survey still goes through its shard's unacknowledged sends, so only the number of surveys is bounded.

**What the first fix got wrong,** as another tester found. With one room, 32 histories that waited for a stopped shard got all of that token's other pages and reports refused.
Exports that waited for a place likewise kept out the pages of those that had one, which then expired.
There are now five rooms, by what a request waits for, and a history that finds its room half full first sees that its shard answers. The table is from before that. A flood of all five kinds at once can take the sum of theirs.
`requests_that_wait_for_a_stopped_shard_leave_room_for_the_others` and `exports_that_wait_to_begin_leave_room_for_the_pages_of_open_ones` show both.

**Cost.** A token has at most 32 pages of a kind under way at each keeper.
Half of the 2,000 listings above got 429, where all had been served. Four reads of 1,000 names that wait for a held entity fill their first entity's share. No format changes.

**Tests.** `crates/twinrun/tests/api/gathering.rs`, and `a_flood_of_reads_of_several_is_refused_while_others_still_have_room` and `questions_about_history_are_limited_by_what_their_answers_may_hold` in `crates/keeper/src/leader/tests.rs`.
