# An adjacently tagged enum could not hold a `u128` or integer keys

**Found by** a model that read the check of stored data. It was reproduced in the test kit.

**How it showed.** With `#[serde(tag = "type", content = "content")]`, a handler that stored a `u128` or a `BTreeMap<u32, _>` in a variant failed for good. A caller's input of that type could not be decoded. Plain `serde_json` reads both back.

**Cause.** Canonical JSON sorts keys, which puts the content before the tag. Serde then buffers the content, and its buffer has no 128-bit integers and does not parse keys.

**Fix.** If decoding fails with one of those two errors, the text is decoded again with the string first in each object of two members. State, inputs, sends, services' JSON and the Rust client's results all decode so.
Storing the tag first was rejected: a keeper canonicalizes requests without knowing their types, and equal requests must keep their seals.

**Cost.** Such a value is decoded twice and rewritten once. Other values pay nothing. A `RawValue` or an `IndexMap` inside such a value may see two members in the other order.

**Test.** `an_enum_whose_tag_is_stored_after_its_content_holds_any_value` in `testing/handlers/tests/lossless.rs`.
