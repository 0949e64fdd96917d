# The repeat of a call that a recovery had lost posted its fee again

**Found by** tests of real processes, in two of about 50 recoveries. It was only written into the manual, until an independent tester (a model) listed it.

**How it showed.** A shard lost all the commits of a call, and another shard kept its posting. Nothing named the call. Its key was unused again, so a repeat posted the fee a second time.

**Cause.** The search after a recovery counted only the parts of atomic calls. A call with no part left was invisible, although every commit that it had led to names its key.

**Fix.** The search also collects the commits of the lost time whose cause is an invocation on a recovered shard. That shard lists each such key that has no outcome, as it lists a half-done call.
A listed key now gets 503 as it arrives, whether or not its handler makes an atomic call.

**Cost.** The search carries one more record for each commit that a send made since the loss, and holds the recovered shards' keys of that time in memory. Protocol 8 has one more step of the search.

**Three more ways.** A plain handler that was repeated before the search had ended made its sends again. So did one whose send was still queued, or had only bounced back to its sender.
A recovered shard now refuses each key that has no outcome, and its cancellation, until the search has ended. The search also reads every queue and stream, and counts a recovered shard's own commits since the loss.

That costs availability. The search needs every shard, so while one has no leader, the recovered ones serve only reads, queries, sends and repeats. If that shard cannot be recovered, the remedy is a restore.
To keep the search short, it now begins at the time that an idle shard's leader last logged, and not at its last commit.

| Option | Result |
| --- | --- |
| Refuse every new key on a recovered shard until the search has ended | Turned down at first for that cost, and then chosen. |
| Have the receiver refuse the second send | Not built. A repeat may run on other states, and send something else. |

**Tests.** In `testing/sim/src/purses`: `a_lost_invocation_whose_sends_remain_is_listed_and_never_runs_again`, `a_lost_invocation_that_is_repeated_before_the_search_makes_its_sends_once`,
`a_lost_call_whose_send_is_still_queued_makes_it_once` and `a_lost_call_whose_send_has_bounced_is_not_refunded_twice`.
