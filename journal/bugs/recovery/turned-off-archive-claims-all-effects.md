# A restore from an archive that was turned off said that no effect was missing

**Found by** an independent tester (a model), by reading, and then shown on real processes.

**How it showed.** The keepers restarted without `--archive`, and `retention --no-archive` let effects go. A later restore from the old archive listed no later effect, and its open work paid again.
The same held for an archive that was given up for one in another place, and for the original of a moved one.

**Cause.** The archive ended just as one whose cluster was lost. By the time that the policy was off, no keeper knew where it was.

**Fix.** Each keeper lists the places that it has been given. Before the order is logged, the keepers write `given-up` in each, with its last cut.
A restore lists later effects only if each timeline that it reads has a cut after any such mark, and still has its `identity`, which a move takes away first.

**Why the mark names a cut.** One that named the archive's ID, or the removal of `identity`, would let a rehearsal on copied disks spoil production's archive for good. Production's next cuts make this one void, [unless it restarts first](rollback-voids-the-given-up-mark.md).
Giving the order while the keepers still have `--archive` was no way either, as that already means "begin another".

**Cost.** One file on each keeper and one object. The keepers need the archive's volume or credentials until the order is given, and it waits up to 5 s for a place that hangs.
A copy of an archive that lacks `identity` needs `--ignore-later`.

**Tests.** Those in `crates/twinrun/tests/backup/given_up.rs`, such as `an_archive_that_is_turned_off_knows_that_it_lacks_later_effects`.

## The mark was not enough

An archive that is given up while no keeper reaches it has the same objects as if its cluster had been lost at its last cut. So has one that release 0.5 gave up, an outdated copy, and one that has lost its last cuts.
Release 0.6 refused the order until the operator added `--lost`, and told them to remove `identity` by hand if the archive turned up again. A restore from any of these still let open work pay again.

No object can tell the cases apart, so the restore now needs a fact from outside: `--ended`, the time at which the old cluster stopped. It claims to know all effects only if the last cut is within 15 s of that, on either side.
A bound on one side would let any early date pass. The time covers only the restored timeline, so a restore past a successor never makes the claim. `--lost` and the advice are gone.

| Option | Why not |
| --- | --- |
| Never make the claim | After every lost site, the payouts of all overdue timers would be made by hand. |
| Also trust a timeline that is still adding cuts when it is fenced | Each keeper restores by itself, and only the first sees that. The fence would have to record it, and every restore of a dead cluster would first wait for a cut. |
| Take the time of the fence as the end | A copy that is seconds old would pass with no word from the operator. |

The mark stays. It refuses a restore that would list too few effects, and it holds the effects of disks that are rolled back to before the order.

**Tests.** `an_archive_that_was_given_up_while_out_of_reach_lets_no_open_work_pay_again` and `the_end_of_a_timeline_says_nothing_of_its_successors_effects`.

## What is left

Cuts that are lost within those 15 s go unseen, and an operator can give a false time. Disks that are rolled back to before an order that left no mark do not learn of it.
