# Two replicas of a shard could run on one machine

A model found this while it compared the manual with the promise that a confirmed write survives the loss of any one machine. The manual said that two founders on one machine "both keep serving".
So did a keeper that was started on a peer's machine, as a scheduler of containers may do. The directory refused to list it, and it logged a warning. It went on voting, so with the third keeper
stopped a deposit got 200 from two replicas on one machine.

Founders are dealt their shards before they say where they run, and a replica never needed to be listed in order to vote.

A keeper now tells its machine with its standing. `found` and the start of a restored cluster refuse two founders that would share both a shard and a machine. A keeper that cannot join asks
the peers of its shards, and hands over and exits if one is on its machine.

| Option | Verdict |
| --- | --- |
| Refuse to start by the saved view | Rejected. Keepers that exchange their machines during a full stop would all refuse, although each has a machine to itself. |
| Refuse links between keepers on one machine | Rejected. It looks like a broken link, and leaves the shard without a spare and without a cause. |
| Ask the peers once a join has failed | Chosen. An ordinary start asks nothing more. |

A model that tested this fix found two gaps. The supervisor started the misplaced keeper again each second, and it voted each time, so 141 deposits got 200 from one machine in 20 s. It now asks before it serves,
if its saved view lists such a peer. And a shard could move between two keepers of one machine. When a third keeper died meanwhile, the new one took that one's vote, and 7 confirmed deposits were lost with the machine.
The balancer now makes such a move only from a keeper that is dead.

That fix first stopped any keeper whose saved view showed a peer on its machine. The same model locked a sound keeper out for good with it, by restarting both in the middle of such a move. Now only a keeper that the view lists
on another machine exits, and the newer of its own view and its peer's decides.

The cost is that a cluster which has run like this may not serve after the upgrade until that keeper is moved, and that two keepers of one machine no longer even out their load between them.
A misplaced keeper still votes until it has tried to join, if its saved view does not show the peer there or the peer is still starting. Closing that would make every start wait for peers that may be down.
`a_keeper_that_moves_to_the_machine_of_a_peer_which_is_starting_never_serves` shows it on real processes, and is expected to fail.

A [move within a machine](move-gives-a-machine-two-votes.md) no longer gives that machine two votes.

Tests: `nothing_is_founded_while_two_founders_share_a_machine`, `a_keeper_that_moves_to_the_machine_of_a_peer_stops`, `keepers_that_exchange_their_machines_go_on_serving`,
`a_shard_moves_within_a_machine_only_once_its_keeper_there_has_stopped`, `a_keeper_is_drained_onto_its_own_machine_only_once_it_has_stopped`,
`a_keeper_may_start_on_the_machine_of_one_with_which_it_no_longer_shares_a_shard` and
`a_restored_cluster_does_not_start_while_two_founders_share_a_machine`.

Ended in 0.5 by the gate of [a home for each disk](../../design/home-of-a-disk.md). Only a keeper whose machine has changed waits for peers, so an ordinary start still asks nobody.
