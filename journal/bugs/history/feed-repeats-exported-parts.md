# The feed repeated commits that an export had

**Found by** a model that checked the callers' record of real processes against the manual.

**How it showed.** Under 1,500 atomic calls a second and with no fault, the feeds from eight exports' cursors repeated 192 commits. `deploy/warehouse.py` adds the feed to the export, so it would count each twice.

**Cause.** An export counts the parts of a decided call as stored, so that it never shows half of one. Its cursor is the end of each shard's history, which those parts have yet to reach. The design accepted that, and the manual did not say so.

**Fix.** The cursor names those entities and their versions, and the feed leaves out their commits up to there. Rejected: telling readers to skip by version, as each one that forgets has wrong books and no error.

**Cost.** About 14 characters of cursor for each such entity, until the feed has passed it. Over 9,000 of them would not fit in one argument of a command on Linux.

**Test.** `an_export_and_its_feed_show_each_call_whole_and_once_and_a_restore_finishes_them_all`.
