# What a leader spends on a commit

## The problem

`testing/cost` counted 49,200 instructions for a commit at its leader, at 30 commits to an entry. Decoding,
admitting, queueing, dispatching, comparing and proposing were 23,100 of them, with the rest of the pass. No function
stood out but LZ4. Every stage did the same things:

- A request was decoded, cloned for its job, and encoded again four times: for its seal, its subject's seal,
  the dispatch and the entry. Its record was copied out of its row, and encoded again too.
- An invocation was found by its ID, a queue by its entity and a run by its number, in three hash maps, at each step.
- A run was a `Job`, a `Run`, an `OpenRun`, a `RunEnded` and a `Running`, each moved by value.
- A run that was held for a guess had its whole outcome decoded, in case another run came to start from it.

The aim was a third. **It was not reached:** these stages cost 72% of what they did, or 66% without LZ4.

## What was done

**`e75194d`** changed four things at once, as each changes the types that the others pass. So they were not counted apart, but
they mostly fall in different rows below.

1. `EncodedRequest` is one shared allocation with a request's bytes and every hash of them. The scheduler's `Draft` and the
   shard's `EntryWriter` copy those bytes. A record goes from its row, or from an outcome, into the dispatch as a slice.
2. Invocations and runs are in slabs with generations, so a stale slot names nothing. An idle queue goes to the next entity with its buffers.
3. Reports are columns. The attempt keeps the messages, a run has only places in them, and an outcome is first copied into its entry.
4. A held run stays in its slot, and `Queues::dependency_of` says what it waits for. That replaced two maps of waiting runs, a list
   of guesses in each run, and a copy of the state that it left.

**`3477831`** put `EncodedRequest` on the client's link, and read and wrote small numbers by hand, not through serde.

| Instructions for a commit, at 30 to an entry | Before | `e75194d` | `3477831` |
| --- | --- | --- | --- |
| Decode and admit | 5,030 | 4,470 | 3,590 |
| Queue, dispatch, report and compare, and the rest of the pass | 12,420 | 8,390 | 8,070 |
| Propose and encode, without LZ4 | 1,350 | 740 | 690 |
| LZ4 | 4,350 | 4,350 | 4,340 |
| **Together** | **23,150** | **17,950** | **16,700** |
| Their cache misses | 198 | 156 | 155 |
| Encoding the outputs, which is not in that sum | 2,240 | 790 | 800 |
| The same sum at 8 to an entry | 27,940 | | 21,260 |

Other work on replicas, replies and streams landed between these counts, and has a part in the first and the last two rows.
Stages are grouped because work moved between them. Nothing here was timed.

## What it cost

- A request has its length in front on the client's link, which is 0.8 bytes for each commit. Brief reports save 1.5.
- A dispatch's seal now covers all of its runs, for about 100 instructions a commit. It covered only the tapes, which a keeper would have to decode to seal.
  So a worker drops a dispatch that was damaged on its way, where it used to report bad input.
- The codec reads a number that is spelled at needless length. A client could seal such bytes, and each copy would encode the request
  otherwise and call it damaged, which a leader takes for damage of its own. So `EncodedRequest` accepts only the shortest spelling.
- The slabs keep their largest size until the leader resigns. They reuse the slot that was freed last, so that costs memory and no misses.

## What was considered and not built

- **Comparing the copies' columns whole.** Each copy attests in its own name, so no two columns are equal. The leader must
  hash each outcome (240 instructions) to know what they should be, and the log needs each step's sum. Checking three attestations
  is then about 100 more, and comparing sums would save only part of that.
- **A smaller dispatch.** It has 151 bytes for a commit, as before. By estimate about 25 repeat: the entity's type, the handler and a send's stream.
  Leaving those out would end the copying of slices, at the leader and at three workers.
- **No allocation at all.** A commit still makes one for its request, and one for its run when that comes back. Dispatches, reports and entries make a few each.

## What is left

| For a commit | At 30 | At 8 |
| --- | --- | --- |
| Drawing crews and workers for preludes (`Pool::draw`) | 350 | 1,190 |
| Making and looking up each run's `Demand`, which is nearly always the default | about 400 | |
| Preludes, whose requests are decoded again and sent with a blank tape each. They could travel as a dispatch | 250 | 330 |
| A client's ID, by BLAKE3 | 380 | |
