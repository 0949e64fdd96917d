# A new build turned a stored debit into a credit

**Found by** a model on real processes.

**How it showed.** A build read `{"Debit":{"amount":400}}` through a `From` that gave `Credit`, stored that, and answered 200. With plain derives, `#[serde(other)]` swallowed `{"Frozen":null}`.
A conversion that also renamed its fields lost a number's sign and a list's order.

**Cause.** A variant with content is an object's only key. The check took a key for a field's alias if the type refused both names together, and an enum refuses any two keys.
For a value that had moved, only its digits and elements were varied.

**Fix.** A lone key that is gone is a variant if no second key is taken beside it. It is refused if a strange name or a second variant gives the same result, or if another value now stands in its place.
A moved number is tried without its sign. A moved list is tried without a repeat, and with two elements swapped if it is not sorted.

**Cost.** One more trial for each renamed lone field, and one for each variant of the enum at each renamed variant. A list that is in neither the order of its text nor of its numbers needs a `migrate` to move into a set, unless its text stays the same.

**What is left.** These are trials, and no proof. [Later fixes](merge-escapes-the-search.md) cover variants whose contents have different shapes.

**Tests.** `a_variant_with_content_is_neither_merged_nor_swallowed_nor_moved` and `a_value_that_a_conversion_moves_keeps_its_sign_its_order_and_its_repeats` in `testing/handlers/tests/lossless.rs`.

## What a test of the fix found

A model found these on real processes. Each has a test in the same file.

| Find | Cause | Fix |
| --- | --- | --- |
| An alias in a list of 60,000 took 4.6 s where it had taken 0.5. Inside an untagged enum it hung the workers, and the call failed for good. | Every variant was tried for each element, and the budget priced those trials too low. | The members of a list or a long map share one search for each pair of names. Each such trial costs 512 bytes more of the budget. |
| With a `#[serde(other)]` variant, the merge still passed. | A number past the enum's end selected the fallback, whose refusal of the content ended the search. | The search goes on. |
| `{"max":null}` under an alias got 503, in an untagged struct. | Two optional fields read alike, as two merged variants do. | It is no enum if `{}` reads the same. |

Raising the price alone was rejected: a plain alias in 18,000 elements would then need a `migrate`.
