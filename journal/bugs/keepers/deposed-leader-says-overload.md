# A deposed leader said 429 for a key that had committed, and 202 after 200

A model found both by reading the code. The README listed them.

**Cause.** A leader that is cut off does not know at once that it has a successor. It soon fills up, since nothing commits, and refused a key that the successor had committed as overload.
Asked whether a send was still queued, it said yes from its own tables. A parent that had split said so too, from a row that it had not pruned yet.

**Fix.** Both words wait for the proof of an entry that was logged after them (`leader/until_proven.rs`). Under load such an entry exists anyway, and otherwise it is empty.
An inquiry asks for that word only while a repeat may wait, so a parked send costs no entries. Rows of slots that the shard does not own are passed over.

A lease was rejected, as it rests on clocks. A `Recall` for each refused call would make a refusal cost nearly what a commit does.

**What stays.** The Rust client, and so the HTTP server, refuses part of a full shard's calls by itself, repeats included. A 429 therefore still speaks only for its own request, as `docs/guide/http.md` says.

**Cost.** A leader's 429 takes one round of replication more. Beyond 131,072 held refusals it is 503. The `overload` scenario was not measured again.

**Tests.** The two `a_leader_that_may_be_deposed_…` in `testing/sim/tests/cases/sends.rs`. The split's row has no test.
