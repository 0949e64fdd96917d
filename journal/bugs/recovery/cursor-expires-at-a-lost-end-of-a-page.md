# A cursor expires after a recovery, although every commit that it has read stands

**Open.** The reader is refused, and skips nothing.

**Found by** the simulator: seeds 1005000599 and 1006000156 of `--lost-split --cold-history`.

**How it shows.** A reader is at the end of a shard's feed when two disks are lost. After `recover` its cursor expires, although the shard still has all four commits that it read.

**Cause.** The lost log had closed the feed's open page after the last of those, so the cursor names the start of the next page. The recovered log, of a leader that was cut off, has further commits in the earlier page.
To go on from the cursor's place would skip them, so its mark rightly does not match. This is read from the places of the commits in both feeds.

**Options.** None was built, as none ends it without a new format of cursors. Such a reader starts again from an export, as does any that has read a lost commit.

| Option | Why not |
| --- | --- |
| Name the place after the last commit, and not the start of the next page | The cursor of a reader that has read everything would expire with that page, and each of its polls would read the archive once the page is there. |
| Close the open page at each recovery | The cut-off leader's commits are on that page already. |
| Look for a part of the earlier page that fits the mark | A cursor has only the sum of all shards' marks, so the client would have to try their combinations. |

**Test.** `known_issue_a_cursor_goes_on_if_a_recovery_has_lost_only_the_end_of_its_page` is a script, and is expected to fail.

**A seed that looked the same.** In seed 1006000875 of `--lost-split --purses`, the cursor rightly expired at an undone commit. Two leaders had each committed the same part of an atomic call, with the same version and time.
The checker found that part two places further on in the recovered feed, and so thought that the reader had stopped too early. It now compares only the commits before the gap.
