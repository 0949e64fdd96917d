# A `HashSet` in a flattened enum committed, and then locked its entity

**Found by** a model that tested real processes, with no fault.

**How it showed.** Of 150 accounts that were opened with two owners in such a set, 28 committed. Most later calls to those diverged or failed for good.

**Cause.** The JSON writer sorts a hash set that it knows by its type's name. Serde copies a variant of a flattened enum into a buffer first, and the set then arrives as a plain list. The checks passed whenever the orders matched by chance.

**Fix.** The writer says when it has written a buffered list of two or more. The value is then decoded 48 times, and refused if the results differ. So the write fails every time with one message, and state that is already stored gets 503
until a `migrate` reads it. A value without sets is spared that by one trial, in which each buffered list has an element twice.

Sorting the set is not possible: the derived code makes the buffer, and no serializer of ours sees the set's type. Refusing every buffered list would refuse a `Vec`.

**Cost.** A value with a buffered `Vec` is decoded once more and encoded twice more at each check. One with a buffered `BTreeSet` or tuple variant is decoded and encoded 49 times more. Neither was timed.
A result has no `Deserialize` to try, so there the copies diverge, and nothing is written.

**Test.** `a_hash_set_that_cannot_be_sorted_is_refused_every_time` in `testing/handlers/tests/lossless.rs`.

**Open.** Such a set is refused although it is sound. So is one that a `Serialize` collects into a `Vec`, whenever it reads back in another order: that list cannot be told from one whose order matters.
`a_hash_set_in_a_flattened_enum_can_be_stored` and `a_hash_set_that_is_collected_into_a_list_can_be_stored` are expected to fail.

Closed in 0.5 by [the rule of containment](../../design/containment.md).
