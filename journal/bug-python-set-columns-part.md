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

**Open.** A repeat of such a call from another process gets `KeyReused`. That is true, as the requests differ, and nothing runs twice.
`test_a_set_is_sent_in_the_same_order_by_every_process` and `equal_hash_sets_make_the_same_request` are expected to fail. The other tests of the sorting went with it.

**Tests.** `test_a_set_is_sent_in_the_order_in_which_serializers_found_it`, `test_two_columns_of_a_set_that_the_model_builds_stay_paired`, `test_a_column_that_was_made_from_a_set_before_the_call_stays_paired`,
`test_a_column_outside_the_model_stays_paired_with_its_set` and `a_list_that_was_filled_from_a_hash_set_stays_paired_with_it`.

## In a handler

A model found the same in an effect's request: a `HashSet` with a fixed hasher was sorted, and the `Vec` beside it was not. In a value that is not read back, only a set with random keys is now sorted. Copies disagree on a list
that was paired with one of those, unless their orders match by chance. `a_set_with_a_fixed_hasher_stays_paired_with_a_list_in_a_result` shows it.
