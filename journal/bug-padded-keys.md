# A key that release 0.1 stored with spaces paid again, and `cancel` said that it never ran

**Found by** models that tested release 0.3. It is fixed only in part.

**How it showed.** Release 0.1's command line paid under `"order-7   "`. After the upgrade, the same key over HTTP paid again. With `"pay-1 "`, a repeat was recognised, but `cancel` answered `cancelled: true` for the committed payment, and a recall found nothing.

**Cause.** HTTP drops the spaces round a header's value. An invocation looked under four spellings of its key, and a recall or cancellation under none.

**Fix.** All three look under the same 14 spellings, which have up to four spaces in all.

**What is left.** A key with five spaces or more still runs again when it is repeated over HTTP. The Rust client, the command line and `invocations/k%20…` keep the spaces, and find it. The rows hold only 128-bit hashes of the keys, so the
only search is to try spellings.

| Option | Why not |
| --- | --- |
| Try every spelling | A key of 36 bytes has about 24,000 within the limit of 256. Even the 220 with trailing spaces alone are 220 lookups for each new invocation, on the leader's one thread, and each can be a disk read when the index cache is small. |
| Read the header with its spaces | `8e97e64` did, with an HTTP server of its own in place of hyper. RFC 9110, section 5.5, makes the spaces no part of the value, so proxies and client libraries may drop them first. |

**Cost.** In a cluster that began with 0.1's data or an unsalted backup, each new invocation makes 14 more lookups of an ID, where it made 4. Other clusters make none.

**Tests.** In `crates/twinrun/tests/backup/keys.rs`, `recall_and_cancel_find_a_key_that_the_first_release_stored_with_spaces`, and the expected failure beside it.
