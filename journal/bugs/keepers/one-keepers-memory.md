# One keeper's memory can damage an HTTP call, or the order of sends

**Found by** reading: release 0.3's manual lists it.

## An invocation before its seal: fixed

A keeper checked a request's digests, then parsed the path, canonicalized the body and sealed the result. A flipped bit in between committed another amount or entity, under a valid seal.

It now seals, reads the request a second time, compares the two, and checks the digests again. Damage to a parsed copy makes the readings differ, and damage to the raw bytes fails the digests. Either gives 503, and nothing runs.
A request with a digest costs one more canonicalization and one more set of hashes. A request without one has nothing to be checked against.

Test: `an_invocation_that_is_damaged_before_it_is_sealed_does_not_run` in `crates/http/src/relay.rs`.

## Answers, reads, recalls and cancellations: fixed

The keeper that serves HTTP computes the answer's digest, over JSON that it writes itself, and replicas never see that JSON. A bit that flipped between the proof's check and the digest gave a wrong answer with a valid digest.
One that flipped in a parsed path cancelled or read somebody else's key.

A question's kind, entity and key are now sealed as its *topic*, which is confirmed as an invocation is. The client sends nothing that has lost its topic, and checks a cancellation only after that has its own seal.
The answer keeps the bundles that proved it, with those of its receipts. The keeper writes it twice from those bytes, digests included, compares the two, and then checks the proofs, the topic and the workers' names again. Any failure gives 503.

| Option | Why not |
| --- | --- |
| Send the proofs to the caller | Python and TypeScript would need the binary codec, XXH3 and the view, and would become ports of the Rust client. |
| Ask two keepers, and compare | It doubles every call, and `copies`, `sends` and a read's version may rightly differ. |
| Seal the decoded outcome | The seal would cover any damage done while the call waited for its receipts. |

**Cost.** Each HTTP answer about an entity is written and hashed twice, its statement is decoded five or six times where it was once, and its bundle of up to 8 KiB is hashed again. That was not timed.

**What it does not cover.** A core that makes the same mistake in both writings. The text of a 404's `detail`.

**Tests.** `no_flipped_bit_changes_a_final_answer_unnoticed` in `crates/client/src/calls/vouched.rs`, `a_question_that_is_damaged_after_its_topic_was_taken_is_not_sent` in `crates/client/tests/calls.rs`, and those in `crates/http/src/relay.rs`.

## Pages of history and of the feed: fixed

A page keeps the shards' sealed answers. It is written twice too, and each of its commits is then compared with the sealed one. A feed's page must have them all, and a history's a run with no gap. That costs three more encodings of the page.

That left what a page selects, and its cursor. A flipped bit in a period, in the feed's filter or in the next version skipped commits in silence.

- **History.** The page keeps every answer that it was given. Once it is written, the keeper parses the request again, runs the same reading on that record, compares the two, and checks the request's digests. The reading's only other
  input is the clock, and the end of the record stands for that. A checker of its own was rejected, as it would repeat the reading's logic. Sealing the cursor when the page is built would cover only the microseconds after the waits.
- **The feed.** Nothing sealed holds which shards it has read to their end, and a first page has no marks for its start. Damage there made `more` false too early, moved the start, or began a split's child before its parent.
  A replay would need every answer of a poll that lasts up to 300 s. So the reading keeps its progress twice. Each copy opens every sealed answer, and the sealed map of the slots, for itself, and the two must agree.
  The page is made of one copy. Once it is written, its cursor and `more` are compared with the other, whose start must be the one that the request gives when it is parsed again.

**Cost.** Each page of history is decoded once more, each answer to the feed is hashed once more, and each request is parsed twice. If a client's map of the slots is damaged, its feed gives 503 until the next view. That was not timed.

**What it does not cover.** Damage to a view before the keeper's client has sealed its map, which it does as soon as it gets the view. An expected failure in `crates/client/src/calls/routes.rs` showed it.

**Closed in release 0.5.** The client seals the map first, and then checks the view against the seal that its keeper made. A lane hands its own client that seal too. Changing the order was not enough, as a client's first view
comes with no seal. So the feed never uses that one.

**Tests.** `damage_to_the_commits_of_a_page_shows` and `damage_to_the_selection_or_the_cursor_of_a_page_shows` in `crates/client/src/admin`, and those in `feed/twins.rs` there.

## The order of sends: fixed

Only the leader's queue, in its memory, kept the sends between two entities in order. Replicas had no way to find an earlier one, as the queue's rows are keyed by stream and position.

Each send that stays queued beyond its entry now gets a row that names the send before it between the same two entities, and each such pair a row that names its last. Within one entry a map in memory does the same.
A turn is void while the send before it is queued and not parked. The rows move with their entity in a split, and end with their sends.

A check that voids a sound turn would do so under every leader, and stop the shard. So it lets a send run wherever it lacks a row, and wherever the order of the rows' keys, which a new leader follows, differs from the order of arrival.

| Option | Why not |
| --- | --- |
| Scan the stream for each turn | It takes as long as the backlog. |
| An index in each replica's memory | It would be rebuilt from the whole backlog after every rollback. |
| One row for each pair, with all its sends | Each send would rewrite the pair's backlog. |

**Cost.** Each send costs one more lookup. One that stays queued costs a row, and up to two more writes when it arrives and when it ends. That was not timed. Protocol 6 and data directory 5 gain a kind of row.

**What it does not cover.** Sends that an earlier release queued, and those that a new shard takes before its handover. A send whose predecessor was discarded or parked out of its turn, while an older one still waits.
Release 0.5 [covers all but the first](../../design/send-order-gaps.md).

**Test.** `replicas_void_a_send_that_passes_an_earlier_one_between_the_same_entities` in `crates/shard/src/tests/sends.rs`.

## Refusals' texts and counters: open

One keeper makes each of these, and seals what its memory then holds. Two expected failures in `crates/client/tests/calls.rs` flip a bit before that seal, and the client believes the reply.
Lists were among them, and [now have proofs](lists-trust-one-keeper.md).
