# Three ways in which a shard can stop, and whether they have a safe fix

None of them loses anything. All three were known from release 0.3 or the work that was set aside.

## A restart within 1.5 s of another keeper's death

A model showed it on real processes. The voters are A, B and C. C dies, and B restarts on its own disk before the two have demoted C. The shard waits for C.

Compare this world: A is cut off, B and C elect a leader and commit, C dies, and B restarts on a disk from before that election. It has one faulty keeper, so it is within the promises.
A and B have the same disks and memories in both, apart from how long ago A last heard from them. If they go on in the first, they lose a commit in the second.

| Option | Why not |
| --- | --- |
| Trust B's disk | That is the loss above. |
| A goes on if it heard B's old process a moment ago | It is a lease. Safety would rest on clocks, and a paused virtual machine breaks it. |
| Demote sooner | The window only narrows, and each short pause leaves the shard with no spare. |
| A counter in hardware that a copied disk cannot take along | It would tell the two apart, but Twinrun cannot assume one. |

So there is no safe fix in this fault model.

**Closed** only with `--vote-records`, for restarts without a reboot: the machine's memory is something that a copied disk cannot take along. See [vote records](../../design/vote-records.md).

## A keeper that always misjudges logs

Followers refuse a leader whose votes do not bear it out. If that keeper's own check is wrong every time too, it can win again and again.
Ignoring its candidacies for a while would be safe, as dropping a packet always is. It would not be a cure: a unanimous election needs that keeper's vote, and one that misjudges logs can
refuse every candidate. Doing without its vote is unsafe, as nobody else can tell a wrong refusal from that of the only keeper with a commit. We did not build the partial remedy, as no injected fault
makes that check wrong, and so nothing would test it. Stopping the keeper, or starting it on another machine, ends the stop.
`a_shard_does_without_a_keeper_that_always_misjudges_logs` shows the stop by a keeper that gives no vote, and is expected to fail.

## A leader that loses its disk just after a move's demotion

One seed of the work that was set aside elected nobody, with the other three keepers restarted. The commit that it ran on is not in this history, so the seed cannot be replayed.
`a_shard_elects_after_a_power_cut_that_takes_the_leaders_disk_in_a_move` cuts the power of all four at 24 moments after the demotion. 288 seeds of it all elected a leader.
A guess is that the leader was itself listed as joining, and refused the membership because [its epoch was worked out too high](called-off-move-forgets.md). That is fixed, but we have not shown that it was the cause.
