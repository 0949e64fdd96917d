# The repeat of a lost deletion paid again in a cluster that refuses undated keys

**Found by** an independent tester (a model), on real processes.

**How it showed.** A deletion's handler paid, and both disks that had its commit were lost. `recover` paused nothing, the client repeated the deletion, and the bank got the payout again.

**Cause.** `recover` left out [the pause](repeat-of-a-lost-call-pays-again.md) if undated keys were refused. But a deletion is exempt from that refusal, and its default key is undated.

**Fix.** `recover` pauses every service unless the cluster has an archive. A pause only for builds with a deletion handler was not built, as the lost commits may have run another build.

**Cost.** Such a cluster's services now wait for the operator too.

**Test.** `a_recovery_pauses_the_services_of_a_cluster_that_refuses_undated_keys`.
