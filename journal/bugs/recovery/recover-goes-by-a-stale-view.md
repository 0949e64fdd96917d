# `recover` went by a view that lacked the keeper with the only whole log

**Found by** a model that tested [an earlier fix](recover-forgets-a-listed-keeper.md) on real processes.

**How it showed.** keeper-2 died, and keeper-3 replaced it by a drain. Later all keepers stopped, and keeper-0 and keeper-1 lost their disks. Every keeper was started, keeper-2 too, and the empty ones took its old view.
`recover --accept-data-loss` exited 0 without asking keeper-3, and the shards stayed down. If keeper-3 could not reach the empty keepers, all 60 accounts lost a confirmed deposit.

**Cause.** A view that no directory has proven is shown without its version, so a client keeps the first that it gets. The command asked only that view's keepers, and never compared it with the views of those that it ordered.

**Fix.** `Admin::check_links_of` fetches the view of each seed, and of each keeper that any of those views lists. It gives `Conflict` if a keeper that answers holds a recovering shard by a placement with a later epoch,
and a keeper that would get the order does not give it that shard, or the client's view lacks it altogether. The message says how to give the empty keepers the later view.
After two moves of one shard, the first version of that message could name the first move's keeper, whose view is stale too, as another model showed. It now names only holders that have missed no move, if there are any.
Views that differ in any other way stop nothing, as a keeper that has only missed some changes may have the best disk.

**Cost.** One more short link to each keeper, and up to 6 s for each round of addresses that has a silent one. The first round runs alongside the 5 s that the check already took. No message or file has changed.

**Still open.** If no seed's view leads to the new keeper, the command cannot find it, and the loss is as before. That is so when the seeds are the founders and all have the old view.
A keeper may have heard of the later view, but no message tells a client so. The manual says to give every keeper as a seed. A keeper that gives no view in time is not compared.

**Tests.** `recover_refuses_a_view_from_before_a_move_and_its_advice_loses_nothing` in `crates/twinrun/tests/deployment/stale_views.rs`, and the tests in `crates/client/src/admin/stale_views.rs`.
`known_issue_recover_finds_a_keeper_that_no_seed_knows_of`, beside the first, is expected to fail.

**Closed** in 0.5, where [a roll call and a plan](../../design/recovery-roll-call.md) replace this fix and its limits.
