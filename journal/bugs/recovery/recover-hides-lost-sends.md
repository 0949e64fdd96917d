# After `recover`, lost sends were not listed, and no backup could be taken

**Found by** a model that tested release 0.3.

**How it showed.** A shard made its first sends to six others, and was recovered from a disk that predated them. `twinrun sends` listed nothing, although the credits had no debits. Every backup failed, as a shard had
"received sends that shard 4 never made".

**Cause.** A new leader probed only the streams that it had a row for. The rows were lost with the commits, and a receiver never asks.

**Fix.** A leader whose term shows a forced recovery probes every shard in the view that it has no stream to. The receiver then lists the positions that it took.

**Cost.** One message to each other shard, at each election of a shard that has ever been recovered.

**Test.** `a_shard_that_lost_its_first_sends_to_another_lists_them_and_can_be_backed_up` in `crates/twinrun/tests/backup/lost_commits.rs`.

## The fix listed sends that never existed

A model that reviewed it found that the directory's leader probed too. A probe takes a position in its stream, so after a second recovery the shards listed the lost probes as sends from the directory.
The directory makes no sends, and now probes nobody. Test: `a_directory_that_loses_commits_has_lost_no_sends` in `testing/sim/tests/cases/views.rs`.
