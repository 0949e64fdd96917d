# `recover` erased the only whole disk when syncs were slow

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Two keepers started on empty disks, every link was whole, and syncs took 2.5 s. `recover --accept-data-loss` exited 0, and up to 122 of 180 accounts were gone. The third keeper then dropped its own copy.

**Cause.** A forced candidate did without every peer that it had not heard for 2 s. A replica says nothing while its term is on the way to its disk, so the survivor seemed to be gone.
The same happened if the survivor [lost both links](recover-over-broken-link.md) just after the command had checked them.

**Fix.** The order names the keepers that answered the command and have a replica of the shard. A forced candidate never does without one of them, however silent it is.
An order passes to a replica with a better log, so the names travel with each forced candidacy. A disk that has been replaced or outvoted is not named, as it has no vote to give.

**Cost.** The order, a replica's status and a forced candidacy have changed in protocol 6. A keeper that answers and cannot vote, or that dies just after the check, makes the order lapse although the command exits 0.
The operator must then mend or stop that keeper, and recover again. A keeper that [never answers the command](recover-forgets-a-listed-keeper.md) is not named, and is still taken for gone if its peers do not hear it either.

**Tests.** In `testing/sim/tests/cases/forced_elections.rs`: `a_recovery_on_slow_disks_takes_the_only_whole_log`, `a_recovery_takes_the_log_of_a_keeper_that_loses_both_links_just_before` and
`an_order_that_passes_to_a_better_log_still_waits_for_the_keepers_that_answer`.
The older test of a broken link now gives an order that names no keeper, as it did before, since an order that names both ends of the link waits for it.

**Closed** in 0.5, where [a roll call and a plan](../../design/recovery-roll-call.md) replace this fix and its limits.
