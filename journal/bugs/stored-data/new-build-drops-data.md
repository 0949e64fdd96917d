# A new build erased a stored field or a map's key

## How it showed

A model that tested release 0.3 found both on real processes, with no fault.

- Build 2 renamed `charge` to `fee` in two variants of a tagged enum, with the alias on only one. A call got 200, and the other variant's 250 became 0.
- Build 2 removed a variant of an enum that has `#[serde(other)]` and is a map's key. `{"Hrk":900}` became `{"Other":900}`.

By reading, two keys that an alias merges could lose an entry, and a number that moved to an alias could be rounded.

## The cause

`dropped.rs` altered one place for each pattern of path, and took the result for all places with that pattern. Two variants with the same new fields
had one pattern. It also altered only values, and never a key.

## The fix

Every place is tried. For a key that is gone, the member is first repeated: a derived struct refuses a field twice, also inside a buffered enum, while a map
and a struct that ignores the key do not. Any key that is not a field must then matter when it is altered, and must turn up as a new key of its own. A renamed
member is compared with what it became, so its numbers must keep their digits.

Trying every place in the whole text costs places times bytes. So `place.rs` tries each in an excerpt: the member alone in its map or list, or else beside
siblings that are cut down as far as the type allows. An excerpt counts only if the value is rewritten there as it is in the whole.

The first version of this fix still tried one other value for each scalar, and took a failure to decode as proof that the value was read. A model that tested it got a timestamp cut to a date,
an enum field erased by `#[serde(from)]`, and a number that no longer fitted turned into `null`. So `influence.rs` now varies every digit and letter of a changed value or key, and
none may give the same result. A value that is gone needs a trial that decodes, for which an enum's other variants are taken from serde's error. State that a build would rewrite must also pass
the check for writes when it is read, so that such a build answers 503 and not a final 500.

A second tester found [more that passed](new-build-edits-text-and-order.md).

Rejected:

- The tag's value as part of the pattern. Untagged enums have none, and it would still be a sample.
- Altering all places in one decoding. One altered variant name fails the whole decoding, which then says nothing of the others.
- Watching the deserializer. It cannot see into what serde buffers, and tagged enums are common.

## The cost

Nothing while the stored text encodes as it was. Otherwise two or three small decodings for each renamed field, and up to one for each character of a changed value, until the entity's next commit. The bound is 128 MiB
of decoding, past which the build answers 503.

## Tests

`testing/handlers/tests/lossless.rs`: `one_place_that_is_kept_does_not_excuse_another_that_looks_like_it`, `a_value_that_is_validated_is_not_taken_for_kept` and `a_key_of_a_map_is_neither_replaced_nor_merged`.
