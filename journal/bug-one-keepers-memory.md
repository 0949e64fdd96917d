# One keeper's memory can damage an HTTP call, or the order of sends

**Found by** reading: release 0.3's manual lists it. It is fixed only in part.

## An invocation before its seal: fixed

A keeper checked a request's digests, then parsed the path, canonicalized the body and sealed the result. A flipped bit in between committed another amount or entity, under a valid seal.

It now seals, reads the request a second time, compares the two, and checks the digests again. Damage to a parsed copy makes the readings differ, and damage to the raw bytes fails the digests. Either gives 503, and nothing runs.
A request with a digest costs one more canonicalization and one more set of hashes. A request without one has nothing to be checked against.

Test: `an_invocation_that_is_damaged_before_it_is_sealed_does_not_run` in `crates/http/src/entities.rs`.

## Answers, reads, recalls and cancellations: open

The digests cannot be made end to end. The keeper that serves HTTP computes the answer's digest, over JSON that it writes itself, and replicas never see that JSON.

| Option | Why not |
| --- | --- |
| Check the proof again after the digest is taken | An answer is put together from a conclusion, receipts that come later from other shards, and names from the view. The client would have to keep every bundle, and hand them through its public `Outcome`. It would work. It was not built. |
| Send the proofs to the caller | Python and TypeScript would need the binary codec, XXH3 and the view, and would become ports of the Rust client. |
| Ask two keepers, and compare | It doubles every call, and `copies`, `sends` and a read's version may rightly differ. |

No test shows it, as nothing can damage a keeper's memory between those two steps.

## The order of sends: open

Replicas could void a turn if an earlier send between the same two entities is queued and not parked. They have no way to find one: the queue's rows are keyed by stream and position, and a scan of the stream for each turn would
be as long as its backlog. An index by sender and receiver needs rows for the sends that an upgrade, a split or a restore brings. The rule itself also needs the log to say that a parked send has gone to the back of the queue,
which only the leader knows now. A check that is wrong in any of these cases voids a sound turn each time, and stops that entity for good. It was not built.

`replicas_void_a_send_that_passes_an_earlier_one_between_the_same_entities` in `crates/shard/src/tests/sends.rs` shows it, and is expected to fail.
