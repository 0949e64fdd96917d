# A new build reordered a list, edited text or erased a field, and answered 200

A model that tested [the check of stored data](new-build-drops-data.md) showed these on real processes, with no fault and no migration.

| Stored | The new build's type | Became | Cause |
| --- | --- | --- | --- |
| `["second","first"]` | `BTreeSet` | `["first","second"]` | Equal elements were paired wherever they stood. |
| `"Иванов Александр Сергеевич"` | keeps 18 characters | `"Иванов Александр С"` | Only digits and ASCII letters were varied. Trimming, and folding the case of other letters, passed in the same way. |
| `{"frozen":true}` | a `From` that discards it, and a new field `notify` whose default is `true` | `{"notify":true}` | A new key with the same text was taken for the old one's new name. |

It also found two sound changes that got 503. One was an alias in an enum with an `#[serde(untagged)] Other(String)` variant. The other was a list of numbers
read as floats, in which `1` became the `1.0` that stood further on, so that the rest were paired wrongly.

## The fix

- Elements are paired by position, and one that has moved is a loss. Hash sets are the exception. One with a fixed hasher commits, and reads back in another order under
  the same build, so refusing it would lock entities that nobody had changed. The JSON writer knows them by their type's name.
- A text that is spelt anew is refused if two different strange texts give two results, unless they come back whole. An enum gives one fallback for both. Each character that is no ASCII letter or digit is also
  doubled, for types that refuse strange texts. If strange texts come back whole, the stored one is an alias only if all its variations come back whole too.
- A field is an alias only if the struct refuses both names together. Otherwise its value must be shown to matter.

Rejected: allowing a new order when the schema is unchanged, since forgetting to raise the schema is the mistake that the check is for.

## The cost

A build that changes the order of a stored `BTreeSet`, as by reordering an enum's variants, now needs a `migrate`. Pending sends with such a set are parked. State that a build rewrites is encoded once more,
to find its hash sets. That was not timed.

## Hash sets, and variants that a conversion merges

Two cases stayed open at first, as stored text does not say which type wrote it. Neither needs that.

**A list that a hash set reads.** The JSON writer now sorts every hash set by its elements' text, so the exception is gone: any change of order is refused. Rejected:

| Option | Why not |
| --- | --- |
| Keep the stored order while the set is unchanged | The first insertion reorders the rest. |
| Write an order that the set reads back in | Colliding elements can swap at each reading, so there may be none. |
| Accept the set's own order too | Half of all lists of two elements have it by chance, and would then be sorted. |

It costs an upgrade step. A hash set with a fixed hasher that 0.3 stored, against its manual's advice, is in the order of its hashes, just as a list could be. It gets 503 until a `migrate` reads it, and a pending send
with one is parked until a build reads it as a `Vec`.

**A `From` that maps `Frozen` to `Open`.** Serde also takes a variant by its number, and an alias has none of its own. So each number is tried in the name's place, and the text is refused if two variants give the stored one's result.
That works inside serde's buffers too, where watching `variant_seed` would not. A flattened enum takes no numbers, so there an alias is refused too, and needs a `migrate`. Each changed text costs a trial for each variant.

A new spelling must also give the same result as the stored one, which shows a renamed element that has moved.

## Tests

In `testing/handlers/tests/lossless.rs`: `a_stored_list_keeps_its_order`, `text_is_not_cut_or_folded_whatever_its_characters`, `a_new_field_with_the_same_value_does_not_excuse_one_that_is_discarded`,
`an_alias_needs_no_migration_in_an_enum_that_takes_any_text`, `a_stored_list_keeps_its_order_when_a_hash_set_reads_it`, `a_conversion_does_not_turn_one_variant_into_another` and
`an_alias_of_a_variant_needs_no_migration_unless_it_moves_an_element`. An older test required that `[3,1,2]` be read as a set, and that case is now refused.
