# Replicas took the leader's word for the handler of a key

**Found by** reading the change that made a key's row name its handler. No release had it.

**How it showed.** One flipped bit at the leader stored a declined call under another handler. Its repeat would get 422 for good, and that other handler's token could recall its reply.

**Cause.** Only a commit names its handler in what the workers attest. For other endings the leader logged a bare `KeyStep::Handler`.

**Fix.** The item has a seal of the handler and of the request, which the leader computes from the request's contents. Replicas check it against the attested request, and void the ending if it differs.
This catches damage, and not a leader that lies on purpose. That would take the request's whole body in the log.

**Cost.** Each such ending logs 14 bytes and its own attestors, where those of one handler used to share both. The leader decodes and hashes its request once more.

**Test.** `a_decline_is_void_if_its_handler_is_damaged` in `crates/shard/src/tests/reach.rs`.

**What is left.** The proof of a limited cancellation names no handlers. A corrupt leader could pass it to another caller of the same key, for whose handler the key is not cancelled.
The likely cure is a statement of its own, which clients check against their handler. It was not tried. `known_issue_the_proof_of_a_limited_cancellation_is_not_that_of_a_full_one` is expected to fail.
