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

## A replacement that started late hid a payout

A was restored as B and as C. B started, paid and was lost, and only then did C start. C's first cut noted that B had ended, so a restore of C ignored B. C itself served with no warning, and its books lacked the payout.

**Cause.** The note stood for two facts: that B was earlier, and that C's restore had answered for B. It is taken at the first cut, so only the first was true.

**Invariant.** A timeline's cuts call another with the same books earlier only if its restore has seen all of that one, or has read no archive and so left everything later to the operator.

**Fix.** A restore writes how far it has seen each timeline, in `restore-SEAL`. Its disks refuse to start if another with their books has come further, and so does their first cut. See `crates/archive/src/horizon.rs`.

| Not chosen | Why |
| --- | --- |
| Note only the timelines that are fenced at the first cut | B may be fenced between C's restore and C's start. |
| Let C start, and call the two unordered | C would pay a caller's repeat again before any restore. |
| Carry what the restore saw on the disks | It changes the view's format, and keepers that restore one by one see different ends. |
| Name the note after each disk | The archiver would have to join several. Disks with one seal are alike, so the latest restore speaks for all. |

| Case | What happens |
| --- | --- |
| One restore, a promotion, or a chain of them | Each restore has seen all earlier timelines, so it starts. |
| A second restore that never starts | It has no timeline, and stops nobody. |
| Two that start at once | If neither sees a cut of the other, they are unordered. Otherwise the slower one adds no cut, and sends nothing. |
| Disks that release 0.6 restored, or a backup's | They have no note, and start as before. |

**Cost.** A restore lists the timelines once more, and leaves one small object for good.

**Tests.** `restored_disks_do_not_start_once_another_timeline_has_carried_on_their_books` and `overtaken_disks_that_have_got_past_their_start_add_no_cut`.
The test of two clusters side by side now deletes the restores' notes, or its second would not start.

## A corrected clock called a booked payout missing

A paid while its clocks were ahead, and they were then corrected. A successor had a note of that payout. A restore of A's last cut listed it as missing from the books, as it was dated after that cut.

**Fix.** No time counts any more. A successor's stopped row is dropped if the restored timeline's log has that very effect, or has its key and request while the row has no claim and nobody has said that it was performed. Every other one is listed as possibly booked, as it may be from before that log.

**Cost.** The payouts of a deleted successor are now marked as possibly booked too.

**Tests.** `a_corrected_clock_does_not_list_a_payout_that_the_log_shows` and `…_call_a_payout_from_before_the_base_missing`. The exact match alone would fail the second.

## What is left

- A deleted timeline takes the payouts that no later one has a note of with it, whatever the clocks said.
- Disks with no note of their restore still start after another timeline has paid, and call it earlier. See `known_issue_a_backups_disks_do_not_start_once_another_timeline_has_paid`.
- A restore with `--ignore-later` can give the very disks that an earlier one with no `--ended` gave, and then lets those start too. Both have told the operator to check each service's records. See `known_issue_a_restore_that_ignores_later_effects_lets_no_overtaken_disks_start`.
- A successor's repeat that was never tried is taken for the restored timeline's own effect when it has that key and request. If an operator has paid it by hand and never settled it, nothing in the archive says so, and it is not listed.
- By reading, the time for which a deletion's repeated work is doubted runs from the restored cut's time to a successor's last effect. That effect is listed all the same.
