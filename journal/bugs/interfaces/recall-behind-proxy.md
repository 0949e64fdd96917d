# Behind a proxy, `recall` said that a payment had not run

A model that tested release 0.3 put nginx with a path prefix before a keeper, and paid under the key `INV/2027/001`. Both clients' `recall` then gave "has not run", and
`get` of an entity with slashes gave "never written".

That proxy decodes `%2F`, so the keeper routed another path. The request's digest is over the decoded path and did not change, and the router's 404 has the code of an unused key.

There are two fixes, and neither changes a digest that release 0.3 described.

- A new optional header, `Twinrun-Path-Digest`, covers each segment by itself. The clients send it if the path has an escape. It also catches a key such as
  `a/invocations/k`, whose decoded path is a valid route.
- The router's 404 under `/v1/entities/` has no answer digest. That protects callers that send no path digest, in all but that case.

We rejected redefining the request's digest, which would break every caller with such keys, and accepting two definitions, under which a proxy that encodes twice turns
one into the other. A new code for the router's 404 would have changed the answer for callers without digests too.

It costs one more hash for a path with an escape. Behind such a proxy, these calls now fail until the proxy is corrected.

Tests: `the_answer_for_a_key_whose_slashes_were_decoded_is_not_bound` in `crates/twinrun/tests/api/digests.rs`, and "a proxy that decodes slashes makes nothing look
absent" in both clients.

## What no keeper can fix

Behind such a proxy, a caller without the path's digest who reads the entity `a%2Fhistory` gets the history of `a`. Its request arrives with the very bytes and digests of a sound request for that history, so any
answer is wrong for one of the two. Refusing such keys does not help, as the keeper never sees one. Requiring the path's digest on those routes would break every caller that follows 0.3's manual.
`a_key_that_a_proxy_turns_into_another_route_is_noticed_without_a_path_digest` shows it, and is expected to fail.
