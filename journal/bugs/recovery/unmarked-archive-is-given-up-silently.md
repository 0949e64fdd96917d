# `--no-archive` said nothing when no keeper could mark the archive

**Found by** an independent tester (a model), by reading.

**Problem.** [The mark](rollback-voids-the-given-up-mark.md) is all that stops disks from before the order from repeating the payouts since. Once `--lost` was deleted, every keeper answered that it was done, so the operator could not tell that this guard was missing.

**Fix.** A keeper that fails says so. If none succeeds, the order still goes ahead, and its answer has a `warning`, over HTTP too. The command prints it.

**Not chosen.** A refusal needs a flag for an archive that is lost for good, and after a full stop such a cluster serves nothing until the order goes through.

**Test.** `the_order_warns_only_if_no_keeper_could_mark_the_archive`, in the `backup` tests.

**Limit.** If the command fails after its order was logged, a repeat gives no warning. The keepers' logs have it.
