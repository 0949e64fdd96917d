# Python's `delete` said that it had not run, after it had deleted

**Found by** an independent tester (a model). Release 0.5 has it too.

**How it showed.** A relay passed the DELETE on and died before the answer. The call raised `Unavailable: this call started nothing`, and the entity was deleted.
If the relay only cut the connection, and the token was narrowed meanwhile, the call raised `Refused`.

**Cause.** After a disconnect, aiohttp's `ClientSession._request` sends a request of an idempotent method once more. The client saw only the second try, and took its failure to connect, or its 403, as proof for both.

**Fix.** A middleware of the session wraps aiohttp's errors in one that it does not know, so it repeats nothing. Only the call sends again, and it counts each try.

**Elsewhere.** Every other write is a POST, which aiohttp never repeated. The TypeScript client is sound: undici fails the running request when its socket closes, and each request has a connection to itself.

**Also considered.** The session's `_retry_connection` is private, so a later aiohttp could ignore it in silence. To refuse a second connection in the connector would lose the first error's text.

**Cost.** A GET or a DELETE that meets a closed connection now goes to the next keeper after the call's backoff, at first up to 50 ms, as a POST does.

**Tests.** `test_a_refusal_after_a_deletions_lost_answer_leaves_the_outcome_unknown` and `test_a_proxy_that_dies_with_a_deletion_leaves_the_outcome_unknown` in `clients/python/tests/test_faults.py`.
`clients/typescript/test/faults.test.ts` has the first too.
