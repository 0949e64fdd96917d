# A limited token's cancellation said true, and its payout was then paid

**Found by** an independent tester (a model), on real processes. It came with [the limit on what a token cancels](limited-token-reaches-other-keys.md).

**How it showed.** A payout waited in a paused keeper's socket. An operator took its handler off the token's list, and the caller cancelled the key. The keeper then went on with its earlier list, and the bank was paid.

**Cause.** A cancellation barred only the handlers on the token's present list.

**Fix.** It also bars the token itself, whose ID every request carries.

**Rejected.** Having the leader check the request against its own list. Each keeper reads the file by itself, so the leader may have the earlier one too.

**Cost.** Four bytes in the row of such a key, and a field in two items of the log. The token is no part of a request's seal, so this rests on the leader, where the bar on a handler rests on all replicas.

**Test.** `a_limited_token_cancels_a_key_for_its_own_requests_whatever_its_list_comes_to_be`.
