# An export of types lacked delayed sends

An independent tester (a model) debited 100 and sent it on with a delay of an hour. The states and sends of `twinrun export --type` then added up to 0.

A delayed send is stored as a timer, and such an export read no timers.

It now lists each delayed send among its `sends`, as the send that the shard will post when it falls due. The shard and the export make that send with one function. The delayed sends of parts that are on their way are listed too.

An entity's timers to itself stay out until they fall due, as the manual said. Their inputs often name amounts that have left no state, such as a standing order's, so listing them would have made existing trial balances wrong.
A whole export still shows a delayed send as a `timer`, with its due time.

The fix makes the keeper's background scan decode each timer's row. It changes no format.

Test: `an_export_of_a_type_has_its_delayed_sends` in `crates/twinrun/tests/backup/timers.rs`.
