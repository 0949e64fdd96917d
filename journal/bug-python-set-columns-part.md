# The Python client paired a payee with another's amount

**Found by** a model that tested the fixes to the clients' sets, with no fault.

**How it showed.** A model had a set of payees, and computed their amounts by looping over it. Ann was owed 900, and the firm paid her 5, with 200. It took a name such as O'Neil.

**Cause.** Serializers were given each set in the order of its members' `repr`, and the set's own array was then sorted again by its JSON.

**Fix.** An array that has followed the fixed order is sent as it is. It turns round when the sets are reversed, which is how it is known.

**Still open.** A set that the model builds during the dump is sorted, so that a repeat from another process is the same request. A second field that builds that set again and loops over it is in hash order, and the
client never sees its set. Not sorting would pair them, and give every model that returns a set `KeyReused` on a repeat, as in release 0.3.

**Tests.** `test_a_set_is_sent_in_the_order_in_which_serializers_found_it`. `test_two_columns_of_a_set_that_the_model_builds_stay_paired` is expected to fail.
