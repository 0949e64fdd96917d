# A new build rounded an amount that was stored as text

**Found by** a model that tested [the previous fix](new-build-edits-text-and-order.md) on real processes, with no fault.

**How it showed.** With no migration, `"12.344"` became `"12.34"` and `"0012345678"` became `"12345678"`. A list that became a `BTreeSet` was reordered if its elements also gained a field. Each call got 200.

**Cause.** A text that was spelt anew passed if each of its variations gave another result. A digit had one variation, and 4 to 5 crosses the edge of rounding. No variation removed a character.
Elements with a new field were paired by position, and `"zoe"` then passed as an alias of `"ann"`.

**Fix.** A text may become another text only if it names exactly one variant of an enum, or is a number that gains zeros after its point. Any new value must give the stored one's result when it is put in its place.
For a text that becomes a number, each digit is raised and lowered, and each character is removed.

More variations alone were rejected: they show only that some edits matter, and the rule is that there are none.

**Cost.** A harmless new spelling, such as `"1.50"` to `"1.5"`, another form of a date, or an alias in a `TryFrom<String>` written by hand, needs a `migrate`.

**Tests.** `a_number_that_is_stored_as_text_is_neither_rounded_nor_respelt` and `a_list_keeps_its_order_when_its_elements_gain_a_field` in `testing/handlers/tests/lossless.rs`.
