# Behind a proxy that decodes a query, a client took the answer to another question

**Found by** an independent tester (a model), on real processes.

**How it showed.** `list("account", prefix="+49")` gave an empty list and no error, through a proxy that wrote `%2B` as `+`. A prefix that ended in `&` lost it in the same way.

**Cause.** The request's digest is over the decoded target, so it is the same for `%2B` and `+`. The keeper reads `+` as a space.

**Fix.** `Twinrun-Query-Digest` covers each name and value as the keeper parses them. The clients send it if the query has an escape. A request that differs gets 400 and no answer digest, as for a changed path.

**Also considered.** Reading `+` as a space in the request's digest would miss `%26`, and break callers that follow the manual. Adding the query to the path's digest would break the clients of release 0.5.

**Cost.** One more optional header. A caller that does not send it is as exposed as before.

**Tests.** `the_answer_to_a_query_whose_escapes_were_decoded_is_not_bound` in `crates/twinrun/tests/api/digests.rs`, and "a proxy that decodes a query" in each client's tests.
