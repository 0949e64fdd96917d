# A cursor expires after a recovery, although every commit that it has read stands

**Open.** The reader is refused, and skips nothing.

**Found by** the simulator: seed 1005000599 of `--lost-split --cold-history`.

**How it shows.** A reader is at the end of a shard's feed when two disks are lost. After `recover` its cursor expires, although the shard still has all four commits that it read.

**Cause.** The lost log had closed the feed's open page after the last of those, so the cursor names the start of the next page. The recovered log, of a leader that was cut off, has further commits in the earlier page.
To go on from the cursor's place would skip them, so its mark rightly does not match. This is read from the places of the commits in both feeds.

**Not tried.** A cursor could name the place after its last commit, and not the start of the next page. It would then expire with that page, so retention would have to change too. Such a reader starts again from an export, as does any that has read a lost commit.

**Test.** `known_issue_a_cursor_goes_on_if_a_recovery_has_lost_only_the_end_of_its_page` runs that seed, and is expected to fail. It shows this only for as long as the seed keeps its course.
