# A half-done call stopped all backups

An independent tester (a model) lost two disks of a shard under atomic calls, and ran `twinrun recover`. For as long as a call was listed as half done, every backup and export failed with "malformed data".
The archive's cuts from that time could not be restored at all.

Such a call is listed as a parked send that has the purpose of a loan's step, and an empty body. The check of a cut decoded every such body as a step, with code of its own, before it looked at whether the send was parked.

A cut now asks the shard's own `step_with_part` whether a send holds a part, and asks that only of sends that it does not list. One function says which those are. That also cured the first line of an export,
whose count of sends left out the parked parts that it listed.

Giving the line a purpose of its own was rejected: release 0.5's disks and archives have the old lines, so they must be read in any case. The fix costs nothing, and changes no format.

Test: `a_half_done_call_that_release_0_5_listed_is_a_parked_part` in `crates/cut/src/tests.rs`.
