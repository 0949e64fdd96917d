# Small calls that were sent in chunks used up a keeper's budget

**Found by** a model that tested the HTTP API on real processes.

**How it showed.** 512 calls of 33 bytes, sent with `Transfer-Encoding: chunked`, waited for a slow bank. Their keeper then answered 429 to every other such call and to every answer over 4 KiB, `/metrics` included.

**Cause.** A body of unknown length is given room for the largest one. It kept all that room for as long as its call waited.

**Fix.** Once it has been read, it keeps only what it takes, and nothing if it is small.

**Test.** `small_bodies_that_came_in_chunks_take_no_room_while_their_calls_wait` in `crates/twinrun/tests/api/stalling.rs`.
