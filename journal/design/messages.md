# What a message and an entry cost

An entry holds 6 to 25 commits and a stream's batch one or two sends, so whatever is paid for each entry, batch or message is
shared by few commits. The aim was a third of those costs. That was missed: the client's cost fell by 30%, and the bytes of replies
and offers by 41%, but the leader's part fell by only about a fifth.

Figures are instructions and bytes for each commit, from `testing/cost/count PREFIX --per-entry 8 --ticks 120`. Nothing was timed.
Other parts changed meanwhile, so a row names the stage that it moved.

| Change | Before | After |
| --- | --- | --- |
| One bundle for each client and entry, and offers that name an announced batch by its seal (`b07b3a7`): the whole leader | 59,785 | 58,633 |
| The bundle: the client | 5,227 | 4,588 |
| The bundle: messages and bytes to the client | 1.01, and 121 | 0.12, and 73 |
| The short offer: bytes, and the receiver's handling of an offer | 54.5, and 595 | 19.5, and 466 |
| Fixed widths in a bundle, for 11 more bytes: the leader's bundling | 399 | 173 |
| Those, and timers that the calls of one millisecond share: the client | 4,588 | 3,657 |
| The count of hot entities compares hashes, not names | 377 | 138 |
| A batch's sends are read in place | 748 | 278 |
| The replicator reuses its queues, and times a campaign only once its timer has expired: a follower's replication | 1,166 | 1,027 |
| The membership is hashed for a proof only once the entry has two verdicts: the leader's proving | 2,056 | 1,856 |

## Bundles

A proof was over 50 bytes of every reply, and the client encoded each statement again to hash it. Now a statement travels as the bytes
that its seal covers. The leader narrows the entry's proof by the sum of the seals that were made at apply, so damage since then still
fails at the client. The price is that one damaged statement makes every call in its bundle ask again. So a bundle closes at 8 KiB.

Encoding only moved from the link to the bundle. That is why the leader gained so little.

## Replies with no proof

One flipped bit turned `NotLeader` into `Forbidden` in the simulator. Sealing that reply alone left `Moving` one bit from `Full`, and
every refusal one bit from another call's number. A seal over the number and the reply was not enough either, because the number
can flip on the way in, and the keeper then seals the wrong one. So a reply that says that nothing ran is sealed with its request too.

## What failed or was not built

| Idea | Why not |
| --- | --- |
| A leader's verdicts in one sorted queue (`9a276a7`, undone in `ed41372`) | Replication rose from 1,373 to 1,424. A search of a `VecDeque` costs more than one of a B-tree with a single node. |
| Keeping the membership's seal | Not built. Hashing it for each verdict is what shows a membership that is damaged in memory. |
| One message to a keeper for all of an entry's batches | Not built. An entry of 8 has 1.9 batches for 9 shards on 3 keepers, so few would share one. Each shard has its own lane, which would decode the message again. |
| Encoding outputs straight into a link's buffer | Not built. Moving outputs was about 350 instructions a commit, and bundles removed about a third of the outputs. |
| Reporting a send's end on the reverse stream, in place of inquiries | Not built. Stored rows may wait for a send that its receiver has already ended and forgotten, so inquiries would have to stay for those. An ordinary payment makes none. |
| Trusting the request's seal in place of the ID at the client | Not built. It would save a BLAKE3 hash of 430 instructions, but callers choose what goes into that 64-bit seal. |

## What is left

An entry with one read still costs a leader about 34,000 instructions (`--per-entry 0 --lone-reads`). No part of that is large: 11,000 go to
two appends, two acknowledgements and a proof, of which 3,000 are postcard encoding packets and the membership to hash them.
