# A rehearsal that was still running took over an idle shard

**Found by** a model, in the model checker, while it fixed [the same for a rehearsal's disk](bug-rehearsal-wins-idle-shard.md). It has not been shown on real processes.

**How it showed.** A rehearsal's leader reached a production follower, which took its entries. A rehearsal's candidate with two voters got that follower's vote.

**Cause.** Only the holder of an election doubted it, and a process that still runs has been witnessed by its own peers. The receiver took any election that did not conflict with its log.

**Fix.** The receiver doubts it too (`forks/hearsay.rs`). It takes an election that it lacks if the election lists this very process, or if a second peer shows it. It asks its peers, and one that has a leader of
the same lineage says so. Only after a second with neither does it follow. A process that its own log lists did not start on an old disk, so it must also hear all its electors. If those are
running voters, they elect a leader meanwhile.

**Still open, and why.**

| Case | The world that looks the same |
| --- | --- |
| Production's shard has no leader, as its keepers are down or have just restarted, and one of them hears the rehearsal's leader. | Two voters, the third keeper dead, and one voter back on a disk from before their last election. The disks and the messages are the same. `one_of_two_voters_heals_from_a_disk_that_predates_their_election` requires that this heals. |
| A production keeper hears two of the rehearsal's keepers. | It is a clone that was paused while its twin voted. Two faulty keepers in one shard are beyond the fault model. |

Never following without a second peer would close the first case. It was rejected, as one old disk would then stop a shard whose other voter never went down, and that is the likelier event.

**Cost.** A replica that missed a unanimous election follows one round trip later. An old or empty disk beside the only other voter heals a second later.

**Tests.** `a_rehearsals_leader_that_still_runs` and `a_rehearsals_candidate_that_still_runs_with_two_voters` in the model checker, which has no timers and so does not cover the wait.
`a_rehearsals_leader_that_meets_a_restarted_keeper_of_a_stopped_shard` shows the first open case, and is expected to fail.
