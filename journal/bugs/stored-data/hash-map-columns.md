# A hash map that was written as two columns paid each payee another's amount

**Found by** a model that tested [the sorting of hash sets](commit-locks-its-entity.md) on real processes, with no fault. No release has this bug.

**How it showed.** A `Serialize` wrote a map with a fixed hasher as `collect_seq(map.keys())` and `collect_seq(map.values())`. Ann was owed 900 and Bob 5. The bank was told 5 for Ann, and the caller got 200.

**Cause.** The JSON writer sorted every list that came from a hash map's iterator, each by itself. Requests to services, results, events and the Rust client's inputs are not read back, so nothing noticed.

**Fix.** Iterators are sorted only in state, sends and effects, where the value that is read back must equal the one that was written. Elsewhere only whole sets and maps are. If such a value also has an iterator in hash order, it is
written again with no list sorted, as release 0.3 wrote it, since the iterator may be over that very set.

Sorting only a map's pairs was rejected: a `map` over them can yield any column.

**Cost.** Outside stored values, such an iterator with a random hasher makes the copies diverge, as in 0.3. A `Vec` that was collected from a set beforehand cannot be seen to belong with it.

**Test.** `columns_that_are_made_from_one_hash_map_or_set_stay_side_by_side` in `crates/proto/tests/json.rs`.
