# Keepers passed no HTTP calls to a sound keeper that slept through their restart

A model that tested [the check on whom a keeper passes calls to](bug-running-rehearsal-credits-production.md) found it on real processes. One of five keepers was paused while the others restarted, and resumed with its link to
the directory's leader broken. Through another keeper, 5 of 40 accounts got 503 until that link was mended. No answer was wrong.

**Cause.** The paused keeper knows only the old lineage, and the others only the new one, so they take it for a rehearsal's. It takes up the new one only from an answer of the directory's leader.

**Fix.** A keeper whose question to the directory has been open for a second asks through a peer (`lane/carrying.rs`). The peer puts the question to the directory's leader, and passes the answer back as its own word.
Two rules keep a rehearsal from gaining by that.

- A keeper asks so only if most of the other keepers show one lineage that it does not know. The answer still needs a second witness.
- The peer passes on only an answer of its own lineage. Otherwise one rehearsal's keeper, heard directly and through a sound peer, would count twice.

| Rejected | Why |
| --- | --- |
| Remember a lineage that two other keepers show | Two of a rehearsal's keepers show the same. Lanes pass on what they remember, so all of production would then take that rehearsal's sends, even if its directory had answered nobody. |
| Use a keeper that has the same view | A rehearsal's keeper can have it too. |
| Undo the check | Transfers got 200 from a rehearsal and were not in production, which is worse. |

**Cost.** Protocol 6 has one more message. A keeper that hears another run's keepers under most of its peers' names, while its own directory is silent, now joins that run even if it does not hear that run's leader.
One that hears no more than half of its peers still waits for the directory's leader, as it cannot tell them from a rehearsal's. `so_does_one_that_hears_only_half_of_its_peers` is expected to fail for that.

**Tests.** `a_keeper_that_slept_through_a_restart_joins_its_peers_run_round_a_broken_link`, `a_keeper_asks_through_its_peers_only_if_most_are_of_another_lineage` and `a_keeper_carries_no_answer_of_a_rehearsals_directory`
in `testing/sim/tests/cases/running_rehearsals.rs`.
