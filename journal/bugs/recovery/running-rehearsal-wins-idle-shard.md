# A rehearsal that was still running took over an idle shard

**Found by** a model, in the model checker, while it fixed [the same for a rehearsal's disk](rehearsal-wins-idle-shard.md). It has not been shown on real processes.

**How it showed.** A rehearsal's leader reached a production follower, which took its entries. A rehearsal's candidate with two voters got that follower's vote.

**Cause.** Only the holder of an election doubted it, and a process that still runs has been witnessed by its own peers. The receiver took any election that did not conflict with its log.

**Fix.** The receiver doubts it too (`forks/hearsay.rs`). It takes an election that it lacks if the election lists this very process, or if a second peer shows it. It asks its peers, and one that has a leader of
the same lineage says so. After a second with neither, it follows only if the one fault is known to lie elsewhere: its own log, or a third keeper's, is empty or damaged.
A vote in a forced election is an operator's word for that candidate's log.

**The first fix left a case open.** In `7de0ebe` a stranded replica always followed, taking itself for a keeper on an old disk. So a rehearsal's leader still won a production keeper whose shard had
no leader. The two worlds have the same disks and messages, so no rule can heal one and refuse the other. We first kept the healing, as an old disk is the likelier event. That put
availability before safety, and the replica now refuses.

**The second fix left one too.** A model replaced a disk before the rehearsal, and balances of 100 then read 2,100. A replica remembered that a peer had been empty long after that peer had healed, and
so took the fault to lie elsewhere. A peer that shows the same lineage and a whole log is now sound again (`a_rehearsals_leader_that_meets_a_keeper_which_once_saw_a_disk_replaced`).

**And so did the third.** A model emptied the disk during a restart of all three keepers, and 15 of 48 balances then read 2,100. Two followers say nothing to each other, so one never saw the other heal.
A peer now counts as the faulty one only if it has shown that since the replica began to ask. An empty keeper of a shard with no leader keeps asking for the membership, so it still does
(`a_rehearsals_leader_that_meets_a_keeper_which_last_saw_a_peer_with_an_empty_disk`).

**A rehearsal's `recover`.** A model found by reading, and showed in the simulator, that one forced candidacy of a rehearsal's gave a serving shard its term. A replica that has a leader now ignores it, as it
does any pre-vote (`a_rehearsals_forced_election_deposes_no_leader_in_production`).

**Still open.** A production keeper that hears two of the rehearsal's keepers follows them. To it, it is a clone that was paused while its twin voted. Two faulty keepers in one shard are beyond
the fault model, and no rule can tell them from two sound ones. In a shard that has no leader, one keeper is enough in two cases, both found by reading.
One is `recover` in the rehearsal: a forced candidacy does not say whose order it is, and a real order does not reach a voter that is only cut off, so a replica cannot insist on an order of its own.
The other is a newcomer that the rehearsal has chosen too, whose empty log counts as the one fault. Without that excuse, one broken link would keep it from replacing a dead keeper. We tried to close neither.

**Cost.** A replica that missed a unanimous election follows one round trip later, and not at all while it hears only one peer, as a model showed with a broken link
(`a_keeper_that_missed_an_election_rejoins_a_leader_that_it_reaches`, expected to fail). Its leader could pass on the third keeper's word, but so could a rehearsal's. An empty disk beside the only other voter heals a second later. An old disk beside the only other holder of
the last election no longer heals: with one keeper dead, a restart of a second on a disk from before their last election stops their shards. `twinrun status` names it, and an empty disk or `recover` ends the stop.
Release 0.3 healed that by itself, and four of its tests required so: `one_of_two_voters_heals_from_a_disk_that_predates_their_election`, and the old-disk parts of
`with_one_keeper_dead_for_good_each_other_can_restart_on_any_disk` and of the two `…_dead_for_good_each_other_restarts_and_nothing_is_lost`. They now require the stop, its name, and that nothing is lost once the disk is emptied.

**Tests.** `a_rehearsals_leader_that_still_runs`, `a_rehearsals_candidate_that_still_runs_with_two_voters` and `a_rehearsals_leader_that_meets_a_restarted_keeper_of_a_stopped_shard` in the model checker,
which has no timers and so takes the wait to have run out. `two_keepers_of_a_rehearsal_that_still_run` shows the open case, and is expected to fail.

## The doubt cost two quiet heartbeats

`a_snapshot_takes_far_fewer_round_trips_than_it_has_chunks` failed once other changes had shifted the simulator's dice. Over 16 seeds an empty keeper took 84 to 115 round trips to heal, and the test allows 100.
A replica that lacks an election spends one heartbeat on showing its lineage and one on asking a second peer, and an idle leader sends one every 200 ms. A leader that is shown another lineage with no conflict now beats as a busy one does.
It then took 64 to 101, and 80 with the test's seed.

Ended in 0.5 by [a home for each disk](../../design/home-of-a-disk.md): copies no longer start. The checks above and their tests were deleted.
