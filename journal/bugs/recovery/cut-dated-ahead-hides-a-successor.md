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

## Times still decided in three cases

They did between timelines that ran side by side, and if the later one had no note, as it began under release 0.6 or could not list the other's cuts. Such a pair is now *unordered*.
A restore lists all the other's effects as possibly booked, and needs it to be fenced. It fences its own timeline before it refuses, so two such timelines cannot block each other.
A timeline that replaced none needs no note, as every replacement with its salt is later.

| Not chosen | Why |
| --- | --- |
| Refuse until the operator says which was later | It takes a new flag, and a wrong word hides a payout. |
| Order them by the notes in `endings/`, or by the storage's times | Both are guesses. A keeper can note a fence after its own, and a copy of an archive has new times. |
| Apply an unordered timeline's deletions again, whatever its time | If it was the earlier one, that can erase an entity which the books have used since. So times still decide that, and the restore warns if it leaves them out. |

The third case was a successor whose folder is deleted. A third timeline's note of its payout was dropped if it was dated before the restored timeline's end, as it then seemed to be that one's own.
The first fix kept such notes if the third one's cuts named a timeline that was gone, which missed one that was deleted before the third's first cut.
Now a row is dropped only if the restored timeline's own log shows that effect. To store the sender in each note would be exact too, but takes a new item and a new row, and old notes would lack it.

A first try compared the rows' entity, time, cause and request. That [listed callees' payouts again](second-restore-lists-a-callees-payout.md), as a successor gives those the time of their call.
So the same key and request are enough, unless somebody has said that the successor's row was performed.

**Cost.** A restore that has a successor replays its own last base and log once more. An effect that the successor was handed from before that base is listed as possibly booked.
Whoever restored twice under release 0.6 and kept the middle timeline gets its payouts listed, with a warning that names the way out.

**Tests.** `a_cut_that_is_dated_ahead_hides_no_cluster_that_ran_beside_it`, `…_no_successor_that_has_no_note_of_it` and `…_no_successor_that_is_deleted_at_once`.

## What is left

- A deleted timeline takes the payouts that no later one has a note of with it, whatever the clocks said.
- If all clocks were ahead, a successor's withheld repeat is taken for the restored timeline's own effect when it has that key and request. If an operator has paid it by hand and never settled it, nothing in the archive says so, and it is not listed.
- By reading, the time for which a deletion's repeated work is doubted runs from the restored cut's time to a successor's last effect. That effect is listed all the same.
