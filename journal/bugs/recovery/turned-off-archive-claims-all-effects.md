# A restore from an archive that was turned off said that no effect was missing

**Fixed, unless no keeper can reach the archive. Found by** an independent tester (a model), by reading, and then shown on real processes.

**How it showed.** The keepers restarted without `--archive`, and `retention --no-archive` let effects go. A later restore from the old archive listed no later effect, and its open work paid again.
The same held for an archive that was given up for one in another place, and for the original of a moved one.

**Cause.** The archive ended just as one whose cluster was lost. By the time that the policy was off, no keeper knew where it was.

**Fix.** Each keeper lists the places that it has been given. Before the order is logged, the keepers write `given-up` in each, with its last cut.
The order is refused unless one of them has marked the cluster's archive, or has `--archive` and so begins another, or the operator adds `--lost`.
A restore lists later effects only if each timeline that it reads has a cut after any such mark, and still has its `identity`, which a move takes away first.

**Why the mark names a cut.** One that named the archive's ID, or the removal of `identity`, would let a rehearsal on copied disks spoil production's archive for good. Production's next cuts make this one void, [unless it restarts first](rollback-voids-the-given-up-mark.md).
Giving the order while the keepers still have `--archive` was no way either, as that already means "begin another".

**Cost.** One flag, one file on each keeper and one object. The keepers need the archive's volume or credentials until the order is given, and it waits up to 5 s for a place that hangs.
A copy of an archive that lacks `identity` needs `--ignore-later`.

**Tests.** Those in `crates/twinrun/tests/backup/given_up.rs`, such as `an_archive_is_turned_off_only_once_it_knows_that_it_lacks_later_effects`.

## What is left

An archive that is given up while no keeper reaches it has the same objects as if its cluster had been lost at its last cut. So does one that release 0.5 gave up, and the original of a move that left `identity` in place.
A restore reads nothing else, so it must treat both cases alike. To claim nothing in both would turn every restore after a lost site into a backup's, with the effects of all open work `unknown`, and would still not list the missing ones.
So the restore names this limit in its output, and the manual says to remove `identity` from such an archive.

`known_issue_an_archive_that_was_given_up_while_out_of_reach_knows_that_it_lacks_effects` is expected to fail.
