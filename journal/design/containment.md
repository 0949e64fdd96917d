# One rule for stored data

## The problem

Release 0.4 decided whether a new build lost stored data by a search: it altered each value that was not found again, and looked whether that changed what the build would write.
That took 1,006 lines and several budgets. Four merges of variants still passed it, and three harmless changes were refused, each with a test that was expected to fail.
Every patch had drawn new cases, because the search guessed what a type's author meant.

## Options

| Option | Result |
| --- | --- |
| Keep patching the search | No budget covers an enum of any size, and untagged variants have no name to try. |
| Compare schemas | It misses every custom conversion, and needs a schema of each old build. Not built. |
| Bare containment: every stored value is written again at its path | It refuses all four merges. It also refuses every alias, which the manual had promised. |
| Containment, with what serde itself shows, and a hook for the rest | Chosen. |

An alias is seen while decoding. A derived decoder turns each name into a private enum, so two declared names with one value of that enum are the same field. The stored and the rewritten text are
each decoded once more, whatever their size. A skipped field is seen while encoding, as the serializer reports it.

Serde shows neither behind its buffer, so an alias in an internally tagged enum now needs the hook. That is the main cost. Offering the decoder both names and looking for "duplicate field" would
see most of those, but it is a trial for each place, and so the start of another search. It was not built.

Of four changes that keep the text and change its meaning, one has a simple rule. A field that is renamed beside a flattened map leaves its old key to the map, so an object that holds a map's entries may gain no key.
The other three give the same text under both builds, or one that only gains a key, so no comparison of texts can find them.

## Services

A service and its effects now have the same types, so the type that reads an answer checks it, on any worker.

The first plan checked a `Wire` type only by a round trip of its bytes. That does not stop a stub `to_bytes`: it writes nothing for a receipt, nothing reads back as "not paid", and that writes nothing again.
So `Wire` requires `PartialEq`, and the sender checks that the answer reads back equal. If not, the effect is unknown.

Lookups are not registered, so no check at the start can find their types. Failing them at the call would have broken programs that read a part of an answer. Such a lookup gets only bytes that this worker's service would write.

## Hash sets

Sorting a set hid the divergence of a list that was filled from it. The encoder now refuses a set of any size, so that the first test shows it, and not the first customer with two payees.

## Checking a build before it runs

A stricter rule refuses more, and the first to learn of it would have been a caller. So a worker of the new build reads a sample first.

- **The change feed** needs no new message, but it has only recent commits, and old shapes lie in idle entities. It was not built.
- **A random sample** misses a type with ten entities among millions. The leader looks at every row, in bounded steps, and keeps a quota for each type and schema.
- **The directory cannot run the check,** as it must apply a join in the same way on every replica. The operator's client runs it, and a worker that restarts with a new program runs it before it joins.
  That lets a worker's certificate ask for stored data, but only while the worker is listed with the active build and no operator has chosen a build.

A worker that fails the check exits, so restarting all of them at once with such a build stops every entity, and not only the unreadable ones. Joining anyway once the old build seems to be down
was rejected, as it would guess from silence, and would let the build migrate state that the old one then cannot read.

With 1,000,000 accounts in 12 shards and 2,000 deposits a second, `build try` took 1.07 s. It found the one unreadable entity, of another type, in 0.4 to 0.5 s without load. That was a dev build on four cores of a busy host.
The p99 of the 10 s round the check was 96 ms, against 41 and 55 ms in two runs without it, so the check may cost some latency. One run cannot tell.

## What an independent test found

A skipped field was matched to its stored key by the serializer's name alone. So a stored `"cap": 0` became the default of 100 if the field was renamed only for reading, and
a field that was both aliased and skipped was refused. The decoder must now show that it took the key for that field. Behind a buffer it cannot, so there a skipped value needs a hook.

## What 38 changed builds found

On real processes, builds dropped, renamed or retyped a field in each kind of stored data, or lacked a handler. No forced build misread stored data, and all the work ran after the rollback.

| Found | Fix |
| --- | --- |
| A lookup whose own `Answer` named a field otherwise than its service read a fee of 16,777,217 as 0, and one with an `f32` rounded it. | A `Json<T>` must hold all of the answer, or the answer all of it. One type for each service would be simpler, but the manual allows reading a part. |
| A service dropped a field of a lookup's request, and answered another question. | It must read a lookup's request whole, like an effect's. |
| The sample passed a build that lacked a pending bounce or repair handler, or could not read a bounce. | Each text is sampled for every handler that may get it. |

A misnamed `Option` still reads as `None`, which cannot be told from a field that is rightly absent. A tape's lookups are not sampled, as a tape does not name their services.
