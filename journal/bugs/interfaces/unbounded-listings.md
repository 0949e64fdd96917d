# A backlog of effects, or one listing, deposed a shard's leader

A model that tested release 0.3 paused a bank. From about 458,000 waiting effects the shard kept no leader. With 2,000 effects of 500 KB, one `twinrun effects` stopped it for 4 to 6 s.

| Cause | Fix |
| --- | --- |
| A new leader decoded every effect in one pass, and then looked at them all in one more. | It reads a portion in each pass, and looks at 4,096. Until it has read all it claims nothing, and tells the coordinator that it may have 2,048 requests open. |
| The hash table of watched effects was copied whole as it grew. | It is an ordered map. |
| Each status counted the waiting effects one by one. | Each service's queue keeps the counts. |
| A page was bounded in rows, and the rows of other shards' entities did not count. | `Tables::portion` stops at 4 MiB, and counts every row that it reads. Listings, queued sends and outstanding sends use it. |

A new leader with a large backlog sends no effects until it has read it, and meanwhile holds up the other shards' effects on a service with `--in-flight`. A listing of large rows takes more pages.

A leader that resigns freed its backlog in one step, [until a later fix](../keepers/resigning-frees-a-backlog.md). Holds and strikes are still read at once.

Tests: `a_portion_of_a_listing_is_bounded_in_rows_and_in_bytes` in `crates/shard/src/tests/items.rs`, and
`a_leader_claims_nothing_until_it_has_read_every_row_and_then_looks_at_a_few_at_a_time` in `crates/keeper/src/leader/effects/tests.rs`.
