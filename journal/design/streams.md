# Sends as streams

How can sends keep their order, cost little, and still be proven to the client? The design that was
built is in [docs/internals/sends.md](../../docs/internals/sends.md). This page has the rivals and the figures.

## Where a send waits

| Design | Order | Cost of a send that runs at once | Verdict |
| --- | --- | --- | --- |
| The sender keeps each send until it ends, and the receiver keeps a bitmap (release 0.1) | none | a row at the sender, a bit at the receiver | replaced |
| The receiver takes a window of positions in any order | needs a second numbering for each pair of entities | as above | not built |
| The receiver takes whole batches in order, and owns a send from then on | the stream's | a share of two rows for each batch | chosen |

With the first two, one blocked entity holds back the acknowledgement of its whole stream. The third
would cost a sync if a batch had to be logged before its sends ran. So its `Accept` item waits for
the first outcome and shares that entry, and a send that ends there never becomes a row.

The price is that a receiver cannot refuse a batch. A brake slows senders whose sends multiply. A brake
on backlog alone would stop two shards that wait for each other.

## Lost commits

A shard that has lost commits can reuse positions. The leader's term does not show that, because
terms are lost with the commits. A hash chain does, but costs a hash for each batch and cannot be
checked once either side has forgotten the link. So each leader draws a random epoch, and a batch names
its predecessor's. A probe makes a quiet stream notice too.

The content of a lost send is gone, so only its position can be listed.

## Proof of a 200

| Design | Verdict |
| --- | --- |
| The sender logs each receipt and proves the outcome again | One more log stage. Kept for repeats and for bounces. |
| The outcome travels with the offer, and the receiver replies | Works only for one send, and carries each result twice. Not built. |
| The client gets the outcome at once and each receipt from its receiver, and checks them | Chosen. It works for any number of sends, and a receipt serves every caller in its batch. |

A repeat is answered from the sender's rows, so it does not need the receiver to be up.

## Fewer hops

    twinrun-sim --time mix --round-trip-us 2700 --seed 1   # also 2 and 3

| Commit | Hops of a transfer | Mix p50, p99, virtual ms |
| --- | --- | --- |
| `70ce97f`, streams | 12 | 18.4, 25.0 |
| `4315eb7`, the receiver tells the client | 11 | 17.3, 23.7 |
| `52abfd0`, early credit | 9 | 14.2, 20.5 |

Each takes about 11 packets a call. This overturns the verdict on early credit in [commit.md](commit.md),
whose prototype could not withdraw a guess.

`52abfd0` withdrew a guess after a fixed 4 ms, which suited the simulator, where syncs are quick. On real
machines a log stage took 7 ms idle and 14 to 25 ms under load. Most guesses were withdrawn, a commit took 3.3 to
3.6 executions, and nothing was gained. Since `d8254fb` a guess waits twice as long as proofs have lately
taken. The counters `early_sends` and `late_proofs` show how often that is too short.
