# A hash set whose elements gained a field got 503

**Found by** a model that read the check of stored data. It was reproduced in the test kit.

**How it showed.** A set held `{"id":1}` and `{"id":10}`. A build that added `tries` with a default, which needs no migration, refused the state.

**Cause.** Hash sets are stored in the order of their elements' bytes. `}` sorts after the digits and `,` before them, so the new last field swapped the two, and a change of order is refused.

**Fix.** `}` now sorts directly after `,`. A field that every element gains with one value then moves none, wherever it sorts, and whichever optional fields they have. No release has written the earlier order.

Accepting any order from a hash set was rejected, as [a list that it reads](new-build-edits-text-and-order.md) would lose its order. So a change that does move elements, such as a field that only one variant gains, still needs a `migrate`.

**Cost.** The sort compares byte by byte. It was not timed.

**Test.** `the_elements_of_a_hash_set_may_gain_a_field` in `testing/handlers/tests/lossless.rs`.
