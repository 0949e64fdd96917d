# `recover` listed discarded calls again

An independent tester (a model) discarded the lines of ten half-done calls, split their caller's shard, and recovered again. All ten were back. Without the split none was listed, yet the command counted ten.

Only the caller's present shard looked for a record of the discard, and those records stay in a split's parent.

The search now asks every shard which calls it lists or has discarded, by the call's ID. It lists neither kind again, and does not count the discarded ones.

A new row that moves with the caller was the other option. It would not know of release 0.5's discards, nor be found once an erasure has removed the caller's name from the parts.
The fix costs one more question to each shard in a search, and changes no stored format.

Test: `a_call_is_listed_once_although_its_caller_moves_or_is_erased` in `testing/sim/src/purses/search_tests.rs`.
