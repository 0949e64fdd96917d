# A conversion merged two variants, and the search for it missed them

**Found by** models that tested the system. The last two rows were found by reading the code, and by comparing its verdicts on generated enums.

**How it showed.** A new build read a stored `Debit` through a `From` that gave `Credit`, stored that, and answered 200. Some sound builds got 503.
[The check](conversion-merges-variants.md) tries each variant's number in the stored name's place, and refuses a build in which two give the same result.

| Find | Cause | Fix | Test in `testing/handlers/tests/lossless.rs` |
| --- | --- | --- | --- |
| The merge passed if the two had different fields. | The other variant refuses the stored content, so only one gave the result. | A name that is gone must be an alias: the new name must give the same result in its place. A default that is left out is exempt. | `a_conversion_does_not_merge_variants_whose_contents_differ` |
| It passed with `#[serde(other)]` and 16 variants between the two. | Such an enum does not say how many variants it has, and 16 refusals were taken for its end. | The fallback is the last variant, so its discriminant gives the count. Behind serde's buffer, the first search at each path goes on for 256. | `a_merge_is_not_hidden_by_the_variants_between_the_two` |
| It passed after an alias with the same names in one list. | The members of a list shared one search. | Places share a search if their enum has the same type. Behind a buffer the type is not seen, so each is searched, on a further budget of 32 MiB. | `a_merge_is_not_hidden_by_an_alias_in_the_same_list` |
| An alias in 10,000 small maps got 503. | Only the keys of long maps shared a search, and the others spent the budget. | The same sharing by type. Behind a buffer, an object that takes a key twice is a map. | `an_alias_needs_no_migration_in_thousands_of_small_maps` |
| A `BTreeSet` of variants that is left out as its default got 503. | A set's order was taken to be that of its text. | It may also be that of its variants' numbers. | `a_set_of_variants_may_be_left_out_as_its_default` |
| An alias after 16 variants of other shapes got 503. | The search ended before it. | A text that would otherwise be refused gets the long search. | `an_alias_needs_no_migration_however_many_variants_come_before_it` |
| `"007"` became `7` in a type that also takes numbers. | It passed for an alias of variant 7. | It is no variant if more zeros before it give the same. | `a_text_is_not_respelt_by_a_type_that_also_takes_a_number` |

`ordinary_changes_to_an_enum_need_no_migration` lists sound changes that must still pass.

**Cost.** A conversion that upgrades `V1` to `V2` looks just like a merge, and now needs a `migrate`. So does one that makes a plain value of a variant, if its enum may have variants of other shapes.
Pending work that holds such a variant is parked until a build keeps it. Each aliased variant takes one more trial, and behind a buffer a check may decode 176 MiB where it decoded 128.

## What is left

Serde reads a flattened field, and an enum without an external tag, from a buffer of its own. There an enum shows neither its type nor, if it has a fallback or is inside an untagged enum, its length. Each gap has an expected failure.

- Once the further budget is spent, which takes thousands of aliased variants, places with the same path, names and count of variants share a search again. Refusing instead would stop a plain alias in a long list of tagged entries.
- The search ends after 256 variants in a row that refuse the content or give the fallback, and after 512 in all. At later places with the same path and names it ends after 16, as it does once [its own budget](search-for-merges-refuses-aliases.md) is spent. Any bound leaves such a gap.

Three sound builds still get 503, as they did before, and each has an expected failure.

- A default that is left out is told from a discarded field by trying another variant, and none decodes if all the others have content.
- A conversion that moves such a variant to another field is refused for the same reason.
- Behind a buffer, an enum with `tag`, `content` and a fallback refuses a number beyond its end just as a validated text does, so its alias is taken for an edit.

Closed in 0.5 by [the rule of containment](../../design/containment.md).
