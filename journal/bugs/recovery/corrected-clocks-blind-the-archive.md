# After all clocks had run ahead, the archive's cuts kept the future time

**Found by** an independent tester (a model), on real processes.

**How it showed.** Every node's clock was a day ahead for 5 s, and was then corrected. A restore `--until` 8 s after a later deposit had 5 of 1,005.
With the store then refusing every request for 30 s, `status` did not warn, and `twinrun_archive_behind` stayed 0.

**Cause.** A cut's time was never less than the one before, so that a restore could search by bisection. All cuts of the next day therefore had one future time.
The lag was the wall clock minus that time, which is zero.

**Fix.** A cut has its own time. If that is over 5 s before the previous cut's, the cut notes the place, and later cuts carry the note on. A search follows those notes, and bisects each stretch between them.
Of the cuts that it finds, it takes the one that is dated closest before the time. A clock that jumps over a time leaves no cut near it, so that picks the true pass whether the clocks were ahead or behind.
If both passes have cuts within 15 s on either side, the restore refuses and prints both choices. Expiry takes the earlier one, and waits if none is near.

The lag is the larger of that difference and the time since the replica heard of the cut, by its monotonic clock. The first still shows a slow upload, and a replica that has just restarted.

| Option | Why not |
| --- | --- |
| Take the last cut that is not after the time | It is right for clocks that were ahead. After clocks that were behind, every earlier time gives the last misdated cut, with the mistake in it. |
| Take the cut before the first that is after the time | It is right for clocks that were behind, and is the old bug for those that were ahead. |
| Read all cuts, with no note | That is 86,400 reads for each day that is kept. |
| Begin a new chain | All payouts would wait for a base. |

Three more places had relied on rising times. The next base was not due until the clocks caught up, a void `given-up` mark would have held again, and an idle leader would have ignored cuts.

**Tests.** Those in `crates/archive/src/choosing/tests.rs` and `crates/twinrun/tests/backup/clocks.rs`, and `an_idle_leader_hears_of_a_cut_whose_time_was_set_back`.

**What is left.** A restore finds the timelines that have carried on its books by their times. If its own cut is dated ahead of such a timeline's last cut, it misses that one.
