# The Python client paired a payee with another's amount

**Found by** a model that tested the fixes to the clients' sets, with no fault.

**How it showed.** A model had a set of payees, and computed their amounts by looping over it. Ann was owed 900, and the firm paid her 5, with 200. It took a name such as O'Neil.

**Cause.** Serializers were given each set in the order of its members' `repr`, and the set's own array was then sorted again by its JSON.

**Fix.** An array that has followed the fixed order is sent as it is. It turns round when the sets are reversed, which is how it is known.

## The sorting is taken back

Models that tested that fix filled the amounts in a validator, in a cached property, and from a private attribute. They were in hash order, and the client reordered the set alone. It also undid a serializer's ranking with a tie.
The Rust client did the same to a `HashSet` beside a `Vec`.

No client can see such a pairing. I first left the sets alone only where the value had a list of the same length. That passed its tests, but missed a list outside the model and a set built during the dump, and was never committed.
Refusing every set would break programs that work. So both clients send a set in its own order, as release 0.3 did, and the code that sorted is gone.

## A set is refused

That left the first bug open: a repeat of such a call from another process got a final `KeyReused`, which says that it did not run, so a caller might pay again under a new key.

| Option | Why not |
| --- | --- |
| Send the set as it is, and let the key's identity ignore its order | Payees `[ann, bob]` and `[bob, ann]` beside the amounts `[900, 5]` are different payments, and the second would get the first's 200. A true repeat, whose amounts turn round too, would still get `KeyReused`. |
| Sort a set unless the body has a list of its length | A column can be a joined string, or a part of a longer list. |
| Turn `KeyReused` into `Unavailable` when the input has a set | It breaks no program, but the repeat never gets its answer, and that shows only after a crash. |
| Refuse only sets whose hashes are random | `{0, 8}` and `{8, 0}` are equal in Python, and are listed in different orders. A fixed hasher in Rust has the same fault. |
| Refuse a set whose array is not sorted | The first call would pass by chance, and its repeat be refused. |

So both clients refuse a set of two or more members before anything is sent, which shows at a program's first test. Release 0.3's manual promises nothing about a caller's sets, its Python client already refused one
outside a model, and the types that its command generates have lists.

Python finds sets in the model's Python form. Pydantic's own manual sorts a set in a serializer that runs only for JSON, so where it finds one it looks again with those serializers blanked. Rust knows a hash set, or
an iterator over a hash map, by its type's name.

**Cost.** A program that sends a set must change, even if it never repeats a call. A Python call with a set that is sorted only for JSON compiles one serializer. One that is sorted only when `info.mode` is JSON,
or only for JSON in a model under `Any`, is refused although it is sound.

**What it does not cover.** A list that was made from a set before the client sees it: `list(tags)`, `json!(tags)`, or serde's buffer for a variant of a flattened enum. Those requests do differ.

**Tests.** `test_a_set_that_would_be_sent_in_the_order_of_its_hashes_is_refused` and `an_input_in_the_order_of_its_hashes_is_refused`. The tests that a column stays paired with its set now require the refusal.

## In a handler

A model found the same in an effect's request: a `HashSet` with a fixed hasher was sorted, and the `Vec` beside it was not. In a value that is not read back, only a set with random keys is now sorted. Copies disagree on a list
that was paired with one of those, unless their orders match by chance. `a_set_with_a_fixed_hasher_stays_paired_with_a_list_in_a_result` shows it.

That chance is real for a set of two, so `a_set_with_random_keys_stays_paired_with_a_list_in_a_result` is expected to fail. Such a handler loops over a hash set, which the manual forbids. Sorting no set outside stored values
was rejected, as an effect that holds one could then never be made into a request.

A value with both kinds of set was written with neither sorted, and diverged. A whole set with a fixed hasher cannot be a column of one with random keys, so only an iterator now stops the sorting.
`a_result_may_have_both_a_set_with_a_fixed_hasher_and_one_with_random_keys` shows it.

That test first passed without its fix, which showed another bug. If the iterator came before the set, the set's first element used up the decision to write the value again, and the set was sorted alone. The set is now
noted only once its elements are written. `columns_that_are_made_from_one_hash_map_or_set_stay_side_by_side` has that order too.

The case in a handler was closed in 0.5, which [refuses hash sets](../../design/containment.md#hash-sets).
