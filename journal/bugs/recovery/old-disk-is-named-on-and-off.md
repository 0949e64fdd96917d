# The status named an old disk only on and off

The simulator found this with seed 52014959 on `e5e759c`: a send of a 58 s handler had not finished when the audit's 300 s were up. The send was not at fault. Its shard had
stopped on an old disk beside a standby that was behind, and the operator, who acts once the status has named a disk for ten seconds, waited 250 s for that.

The keeper with the current disk won each pre-vote, and its peers ignored each real vote, as neither knew of its last election. Each failure raised the term, so all three
backed off to one campaign in up to 4.8 s. A peer is named only if it was heard in the last 2 s. Between campaigns the advice therefore vanished, the other replicas said that they
waited for running keepers to answer, and the log repeated its error every few seconds.

That span now grows with the replica's backoff. Campaigning more often was rejected, as a voter that merely lags gives the same finding, and an election on slow disks needs the longer
wait. The audit and its deadline are unchanged.

It costs this: after several failed elections, a keeper that has stopped may stay named for up to 6.7 s in place of 2 s. Between campaigns the other two replicas may still say that they
wait for an answer, which `no_replica_says_that_it_waits_for_a_keeper_which_runs_and_is_in_reach` shows. It is expected to fail. Adding a replica's own backoff to the span after which it calls
a peer silent was tried. The test then passed its first seed and failed a later one, so that was undone.

Test: `an_old_disk_stays_named_between_campaigns_that_are_far_apart` in `testing/sim/tests/cases/membership.rs`.

Ended in 0.5. No span can be right, as a replica does not know its peers' backoff. It now names a quiet peer only if that has never been heard, or if their link has broken or lost its
keepalives since. `between_campaigns_that_are_far_apart_only_a_dead_keeper_is_awaited` fails without that. The earlier test's shard no longer stopped, and in the stop that remains it passed without the fix.
