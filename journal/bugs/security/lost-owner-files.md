# A keeper whose files were deleted, but not its folders, did not start

**Found by** a model that tested release 0.3.

**How it showed.** After `rm DIR/*` the keeper exited, and said that it started from an upgraded data directory.

**Cause.** Any `stores` folder with no owner was taken for release 0.1's.

**Fix.** With no `owner`, `view` or `history-ID`, and no `format` of release 0.1, the log and the stores are moved to `unowned-N`, and the keeper starts as on an empty disk.

**Rejected.** Joining with those shards: nothing says that they are of this timeline. Deleting them: they may be the last copy.

**Cost.** The folder takes room until an operator deletes it.

**Test.** `shards_are_set_aside_only_once_no_file_says_whose_they_are`.
