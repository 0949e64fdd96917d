# What one copy of a handler costs

**The problem.** An invocation runs 5.5 copies, and workers took five times the floor's processor time. `testing/cost` counted
22,300 instructions for each copy on a worker's threads, of which the handlers' own logic was a few hundred. JSON was 6,500,
postcard 2,900 and moving structs 2,200.

All figures are counts under callgrind, on `halvard` at 30 commits to an entry. Nothing here was timed. Allocations are for
the three copies of a commit together.

| Step | Runs | Frontend | Preludes | In all | Allocations | Their bytes |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 17,815 | 3,520 | 993 | 22,327 | 50.9 | 10,014 |
| A writer for JSON, commits encoded in place, and reused invocations (`181e759`) | 13,202 | 3,556 | 892 | 17,650 | 34.7 | 5,725 |
| Dispatches read in place, reports in columns, and packed HTTP answers | 13,400 | 1,629 | 911 | 15,940 | 24.9 | 4,740 |

The last step moves about 1,000 instructions of decoding from the frontend to the runs. It includes the keeper's new format for
dispatches and reports, without which it could not be done. The other parts were not built one at a time, so what each gained
is read from the two call trees:

| Part | Before | After |
| --- | --- | --- |
| Encoding a state as JSON. A copy encodes four or five such values. | 703 | 197 |
| Encoding the outcome | 995 | 409, and 229 to add it to the run's report |
| `memcpy` in the runs | 1,781 | 781 |
| Checking the request's seal, and sealing its subject | 759 | about 250 |

## JSON

`serde_json` escapes a field's name a byte at a time on every call, and our formatter then read each key back to check the order.
In a `Serializer` of our own the names are constants, so the compiler does both. It leaves floats, escapes, the keys of maps and raw text to
`serde_json`, and it replaced two other passes. A test holds it to `serde_json`'s bytes for every shape in serde's data model.

A parser of our own was not built. Decoding is now the largest part, at about 3,000 instructions for the input, the state and the
two checks that they read back. But a parser decides what callers may send and what stored state means, and `serde_json`'s
choices there are part of the released behaviour.

## Reuse

An invocation's buffers pass to the next one, unless its handler has kept a context or a waker. `Invocation::clear` names every
field, so a new one cannot be forgotten. With the thread's cache of small blocks an allocation is only about 45 instructions, so
most of the gain is from not moving and dropping 800 bytes.

The first encoder of commits wrote the clock reading as a varint, where the derived encoding has a word, and nothing committed.
`crates/proto/tests/outcome.rs` now compares the two.

## Dispatches and reports

The frontend scans a dispatch for the start of each run, which costs 300 instructions a run. A length before each run would
save that, but would add bytes to every dispatch. What a worker keeps for a keeper that comes back was three or four small objects
for each run, freed once they were cold. It is now two buffers for each attempt. They are not reused: a reused buffer grows to
the largest attempt that it ever held, and the same 8 MB would then keep far fewer attempts.

## Answers on a tape

The mock's answer has 12 bytes of body and took 116, in each of four messages. With a tag for `content-type: application/json` and the
digest as 32 bytes, it takes 52. Dropping the digest would save more, but each copy must check the body for itself.

## Open

The aim was 10,000. Besides decoding JSON, what is left is spread thinly: about 1,500 to start a run, 660 to check the state's seal and find the
handler, and 700 for the 50 clock readings and random draws of the example's `authorize`, averaged over the mix. A prelude costs about 5,500, most of it the
handler's own start. hyper's part in a lookup was not counted or changed.
