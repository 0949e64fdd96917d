# Making sure that stored data comes back

## The problem

The release encoded state with the user's `Serialize`, and trusted the user's `Deserialize` to undo that. Three things followed.

- A flattened map with integer keys, or `skip_serializing_if` with no default, committed and then locked its entity with 503.
  In a send's input, the sender was debited and the send parked for ever.
- A renamed field with `#[serde(default)]` read a balance of 5,000 as 0, and stored the 0.
- The default migration went through `serde_json::Value`, which holds 20000000000000000001 as a float.

Six of the eight tests in `testing/handlers/tests/lossless.rs` fail on `0da52c1`. The other two list what must stay accepted, and
pass on both.

The constraint on every design: `State` has no `PartialEq` or `Debug` bound, and adding one would break every released program.

## Checking a write

Only the last row was built. The others were ruled out by finding a case that they get wrong.

| Option | Gets wrong |
| --- | --- |
| Decode the bytes, and see that it succeeds | Accepts `skip_deserializing`, one-way renames and untagged variants that shadow each other. |
| Also encode again, and compare the bytes | Accepts `Some(None)`, and an untagged `u32` that reads as a `u64`: the JSON is the same. Refuses a `BinaryHeap`, or a set with a fixed hasher, that comes back in another order. |
| Decode, and compare fingerprints of serde's data model | Accepts `skip_serializing`, which `Serialize` never mentions. |
| The same, and compare the field list that `Deserialize` declares with the fields written | See "What is still missed". |

The declared list includes aliases, so a plain comparison would refuse every struct with `#[serde(alias)]`, which is the very
attribute that a safe rename needs. The derived code turns a key into a private enum with one variant for each field.
`std::mem::discriminant` works on a type that cannot be named, so offering two names to the visitor shows whether they are one
field. That runs once for each struct and thread.

## Checking a read

| Option | Gets wrong |
| --- | --- |
| Refuse ignored keys (`serde_ignored`) | Blind inside `flatten` and tagged enums, where serde buffers. Misses `#[serde(other)]`, a `Vec` that became a set, and `f64` to `f32`. |
| Require the stored JSON to be a subset of the re-encoded JSON | Refuses an alias, and an empty field that is now skipped. |
| Carry unknown fields along | Right for a field that a newer build added. Wrong for a rename: the handler still sees a balance of 0. |
| Re-encode and compare. Alter each value that is not found again, and see whether the result changes | Built. |

Altering a value asks the type the real question: does this datum influence what would be stored? Removing the value instead fails
when an aliased field holds its default. One test stands for all places with the same path pattern, or a map of 9,000 aliased
records would be decoded 9,000 times.

A send's input type need not be `Serialize` at its receiver, so pending inputs get only the first option, through the same wrapper
that collects field lists.

## Wide integers

`serde_json`'s `arbitrary_precision` would make `Value` exact. It is a global feature, and it breaks floats inside `flatten` and
untagged enums in the user's own code, so it was not used. The default migration now decodes the text directly. An explicit one
cannot be given such a number in a `Value`, so it is refused with a pointer to the new `migrate_text`.

## Cost

Instructions for one copy, by callgrind on `examples/ledger/examples/copy_cost.rs`, for `56ec236` and for `a940627` just before
its last tuning.

| Copy | Before | After |
| --- | --- | --- |
| `deposit` | 9,354 | 11,395 |
| `transfer` | 12,491 | 15,791 |
| `authorize` | 24,410 | 27,739 |
| `payout` | 35,739 | 42,333 |
| `deposit` with 10 KB of state | 206,756 | 358,534 |

About 3,000 instructions on 650,000 copies a second is 2 billion a second, or under one core across all workers. A large state pays
most for the second encoding, because `serde_json` escapes strings one byte at a time. Forcing the fingerprint inline and checking
UTF-8 once was expected to save several hundred instructions. Measured together with other changes to the engine, `transfer` moved
by only 50.

Not built: a step that follows another in one run reads bytes that this thread has just checked, so it could skip the second encoding.

## Variants that are written in the same way

On `9782f52`, `#[serde(untagged)] enum Side { Credit { amount }, Debit { amount } }` stored a debit and read it back as a credit, though the
manual said that this was refused. Both variants make the same calls on a serializer, so their fingerprints are equal.

| Option | Result |
| --- | --- |
| Refuse every untagged enum | Breaks sound programs, such as one with a number or a string. |
| `#[track_caller]` on the serializer, to see which arm of the derived `match` writes a field | Built, and it failed. `serde_derive` gives the function's path the field's span, but every call reports the line of the `derive`. Never committed, as it told nothing apart. |
| Compare the enum's bytes | The tag's place is unspecified, and padding would differ between copies. |
| Alter the text, and count the variants that complain | Shows that a later variant could match, which is also true of a sound catch-all. |
| **Compare discriminants** | Built. |

`mem::discriminant` needs a `Sized` type, and a serializer gets `T: ?Sized`. A deserializer's seeds have `Sized` values. So whenever serde fills
a buffer for a seed, the watch stores a function for that type, and the fingerprint finds it by the type's ID. The list belongs to one
check. One that outlived it would catch more, and would make a refusal depend on what the worker had run before. Only buffered types are
listed, and not `Cow`, because an enum may also just say where a value is kept.

| Instructions for one copy | Before | After |
| --- | --- | --- |
| `deposit` | 12,583 | 12,613 |
| `transfer` | 16,591 | 16,661 |
| `payout` | 41,887 | 42,072 |
| `deposit` with 10 KB of state | 361,497 | 361,608 |

## What is still missed

`#[serde(skip)]` is invisible to both traits, and is taken as intended. `skip_serializing_if` does not show the value that it skips.
Buffered structs declare no field list. `Option<Side>` calls `Side::deserialize` itself, so no deserializer learns the type `Side`, and the
same holds for `Box`, newtype structs and anything decoded from a buffer. An opt-in `PartialEq` bound would close all but the first, and would
also flag every `skip`. The manual lists each gap.
