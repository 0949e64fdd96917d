# A cut that was dated ahead hid its successor, and a payout went out twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** Site A was lost while all its clocks were an hour ahead. B replaced it, had true clocks, and paid 700. A second restore of A was not refused, and said that no other effect was sent. The bank got 1,400.

**Cause.** A timeline counted as a successor if its last cut had a later time than the restored one. That compares two clusters' clocks.

**Fix.** With its first cut, a replacement notes the number of every other timeline's last record, and its later cuts keep that note. A timeline that began after the restored cut is a successor.
One that had ended before the restored timeline began is not. See `crates/archive/src/succession.rs`.

| Not chosen | Why |
| --- | --- |
| Name only the timeline that was restored | Two restores of one cut have the same parent, and only the later one knows the other's effects. |
| Count every replacement that is not fenced | Two of them would each forbid the restore that fences the other. A fenced successor's payouts would stay hidden. |

**Cost.** A few listings before a replacement's first cut, and about 10 bytes in each cut for each other timeline.

**Tests.** `a_cut_that_is_dated_ahead_hides_no_successor` and `a_predecessor_that_is_dated_ahead_does_not_pass_for_a_successor`, in the `backup` tests.

## A successor whose folder is deleted

A third timeline's note of its payout counted only if it was dated after the restored timeline's end. That third one's cuts name the timelines that it found, so a restore can see that one of them is gone.
It then lists all that the third was handed, and marks what is dated earlier as possibly booked. To store the sender in each note would be exact, but takes a new item and a new row, and old notes would lack it.

## What is left

- Times still decide between timelines that ran side by side. They also do if the later one began under release 0.6 or earlier, or could not list the other's cuts.
- They also do for a successor whose folder was deleted before the next timeline's first cut.
- By reading, the time for which a deletion's repeated work is doubted also runs from the restored cut's time to a successor's last effect.
