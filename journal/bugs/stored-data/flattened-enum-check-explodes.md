# Nested lists in a flattened enum took workers over their memory limit

**Found by** a model that tested earlier fixes on real processes, with no fault.

**How it showed.** 50 bytes of lists, nested 22 deep in a variant of a flattened enum, restarted the workers and got a final 500.

**Cause.** The [search for hash sets](flattened-hash-set.md) wrote an element of each buffered list twice, which doubled the text at each level.

**Fix.** A list of one has no order, and gets no repeat. The repeats may add three times the text's length. Beyond that the trial is left out, and the 48 decodings decide.
Leaving the repeats out of the second copy was rejected: the two copies would differ, and a set would keep both.

**Test.** `the_search_for_hash_sets_does_not_double_with_each_nested_list`.

**Open.** A value with a `BTreeSet` there is still decoded 49 times more. The tester measured 2.55 s for a deposit at 700 KB, against 0.32 s on 0.3. Only chance tells it from a `HashSet`, so fewer decodings would let one
commit and lock its entity. `a_sorted_set_in_a_flattened_enum_is_checked_as_cheaply_as_a_list` is expected to fail.
