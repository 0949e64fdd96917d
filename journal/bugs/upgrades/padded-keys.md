# A key that release 0.1 stored with spaces paid again, and `cancel` said that it never ran

**Found by** models that tested release 0.3. It is fixed only in part.

**How it showed.** Release 0.1's command line paid under `"order-7   "`. After the upgrade, the same key over HTTP paid again. With `"pay-1 "`, a repeat was recognised, but `cancel` answered `cancelled: true` for the committed payment, and a recall found nothing.

**Cause.** HTTP drops the spaces round a header's value. An invocation looked under four spellings of its key, and a recall or cancellation under none.

**Fix.** All three look under the same 14 spellings, which have up to four spaces in all.

The Python and TypeScript clients dropped the spaces themselves. They now keep them in a path, and count them in `Twinrun-Key-Padding` for an invocation. The keeper then looks under exactly that spelling first.

**What is left.** A key with five spaces or more still runs again if plain HTTP repeats it without that header. The spaces never reach the keeper, as they did not under 0.1. That release keeps a key's text only for
work that is still open: an ID row has a 128-bit hash of it, and a 64-bit seal of the request. So the only search is to try spellings.

| Option | Why not |
| --- | --- |
| Try every spelling | A key of 36 bytes has about 24,000 within the limit of 256. Even the 220 with trailing spaces alone are 220 lookups for each new invocation, on the leader's one thread, and each can be a disk read when the index cache is small. |
| Search only for entities that 0.1 wrote | An ID row does not name its entity, a state's row does not say which release first wrote it, and a declined call leaves no state. Those entities are also the ones in use, and each call would pay for the search for good. |
| Read the header with its spaces | `8e97e64` did, with an HTTP server of its own in place of hyper. RFC 9110, section 5.5, makes the spaces no part of the value, so proxies and client libraries may drop them first. |

**Cost.** In a cluster that began with 0.1's data or an unsalted backup, each new invocation makes 14 more lookups of an ID, where it made 4. Other clusters make none.

**Tests.** In `crates/twinrun/tests/backup/keys.rs`, `recall_and_cancel_find_a_key_that_the_first_release_stored_with_spaces`, `a_key_with_many_spaces_does_not_run_again_if_its_request_counts_them`, and the expected failure beside them.
In both clients, "the spaces round a key reach the keeper".

**Open.** An independent tester (a model) pointed out that the store does hold the key's hash, so this is a bug and no limit. The cure to try is for the operator to name the widths that old callers padded to.
Each width adds two spellings, with the spaces before the key or after it.

**Tried, and undone.** Looking under any number of spaces on one side made the expected failure pass, at about 500 lookups for each new undated key. An independent tester (a model) then sent one batch of 10,000 recalls to a dev build.
It took 18 to 20 s of the keepers' time in place of 0.2 s, and deposed leaders. That would let any reader stop every cluster that has 0.1's data, whether or not it ever had such a key.
