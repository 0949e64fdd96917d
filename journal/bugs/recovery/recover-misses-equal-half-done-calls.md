# `recover` missed half-done calls that were alike

An independent tester (a model) had two seats send a buyer the same charge, each of which credited a shop by an atomic call. The shop's shard lost its commits. `recover` said that no call was half done, while 10 debits had no credit.

A call was known only by its entry's time, its number of parts, its cause and the content of its send. Two equal sends that one entry decided shared all that, so their two debits counted as one whole call.

Each decision now has an ID: a seal over its shard, its entry and the version that it gives its caller. Every part carries it and stores it in the history, where an erasure keeps it.

| Option | Result |
| --- | --- |
| Have each part's shard derive an ID | Not built. A call that was under way at an upgrade would have parts with and without one. |
| Use the invocation's ID | Not built. It is a hash of the idempotency key, which an erasure must not keep. |
| Count the repeats of one entity among the parts | Not built. One call may commit to an entity twice. |
| An ID from the host | Chosen. |

A part takes 17 more bytes in the history, and about 11 more on its way, from protocol 8 on. The effect on speed was not measured. Calls that release 0.5 decided have no ID, so two equal ones of those still count as one.

Test: `equal_calls_that_one_entry_decides_are_each_listed` in `testing/sim/src/purses/search_tests.rs`.
