# A deletion expired its history's cursors

An independent tester (a model) read one page of a history, deleted the entity and followed `next`. The answer was 410 `cursor_expired`, on which the manual has a reader suspect lost commits.

A cursor names the newest commit that its reader was given, and each page checks that it still stands. A deletion cuts the history, and the reader took that cut for an expiry.

It now looks whether a deletion follows the cut. If so, a reader that goes forwards gets the deletion, and one that goes backwards gets a last page with `missing_through`.
The commit that would show a loss is gone, so the cursor still expires if a shard that has held the entity was ever recovered. To go on there could hide that the reader has commits which the cluster has lost.

Such a page costs two or more further questions. No format changes.

Test: `a_deletion_expires_no_cursor_of_its_history` in `crates/twinrun/tests/api/history.rs`.

**What the first fix got wrong,** as another tester found. A reader that went oldest first skipped to the deletion with no `missing_through`. That page now has it, and the same test checks that.
