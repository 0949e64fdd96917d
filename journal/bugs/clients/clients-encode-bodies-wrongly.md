# `toJSON` skipped TypeScript's checks, and a set made a repeat another request

The sorting of sets that is told here was [taken back](python-set-columns-part.md), with most of its tests.

**Found by** a model that tested release 0.3.

**How it showed.** An amount of 9007199254740993 from a `toJSON` committed as 9007199254740992, and a `Map` or `Set` from one was sent as `{}`. A Python program that repeated a committed call with a `set[str]` after a restart got `KeyReused`.

**Cause.** `lossless-json` calls `toJSON` after the replacer that holds the checks. Pydantic writes a set in hash order, which differs in each process, and so does serde for a `HashSet`.

**Fix.** The replacer calls `toJSON` itself. Python sorts each array that is a set in the model's Python form, and refuses a set within a set. The Rust client sorts a `HashSet`, which it knows by its type's name, as serde has no type for sets.

**Cost.** Python dumps a model twice. A call with a set that an earlier client made is still another request to this one.

**Tests.** `equal_hash_sets_make_the_same_request` in `crates/client/tests/calls.rs`, `test_a_set_is_sent_in_the_same_order_by_every_process`, and "what toJSON gives is checked and converted like any other value".

## The sorting changed lists that a serializer had written

A model that tested this fix gave a set a JSON serializer that writes `[min, max]`. Limits of 50 and 1000 committed as `[1000, 50]`, because Python sorted every array whose Python form is a set, by its text.

Python now dumps a copy whose sets run backwards, and leaves an array alone if that does not change it. Comparing the array with the set's own order was rejected: a serializer's order can match that by chance, in one process and not in the next.

A model with a set is dumped three times.

**Test.** `test_a_set_keeps_the_order_that_its_own_serializer_gives_it`.

## A set that a serializer builds

Such a set does not change when the model's own sets are reversed, so it was left in the order of its hashes, and a repeat from another process got `KeyReused`. Python now dumps the value once more, through a copy of its schema whose
serializers have each set in their result reversed, and sorts the arrays that turn round. `sys.setprofile` could see the results too, but it would displace a profiler.

**Test.** `test_a_set_that_a_serializer_builds_is_sorted`.

## A set that a serializer lists, and models under `Any`

A serializer that returned `list(tags)` kept the order of the hashes. Python now dumps a copy of the value whose sets iterate in a fixed order. Sorting the arrays afterwards was rejected: two lists that are made from one set
would be sorted separately, and no longer match. The copied schema also reaches the serializers of models in a field of type `Any`. A model with such a field is dumped once more.

**Tests.** `test_a_serializer_that_lists_a_set_finds_it_in_a_fixed_order` and `test_a_set_that_a_serializer_builds_under_any_is_sorted`.

## `list(set(names))`

No fix is possible in the client. The set exists only inside the serializer, and the client gets a list. Within one process it is the same list each time, so it cannot be told from one whose order means something, and
sorting those changed payments, as above. The two requests do differ, so `KeyReused` is true, and nothing runs twice.

The manual tells callers to sort such a list.
