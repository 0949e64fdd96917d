# `recover` listed whole calls as half done

An independent tester (a model) ran a recovery that lost nothing, after a callee had been erased, or after one shard's history had expired further than another's. Whole payments were listed, for the operator to make up for.

The search grouped parts by their cause, which an erasure clears. It also took a part that had expired for one that was lost.

Parts are now grouped by [the call's ID](recover-misses-equal-half-done-calls.md). For calls of release 0.5, erased parts are counted together with all others of the same decision.
A half-done call whose remaining parts are all erased was counted and never listed. It is now listed under the first of them.

The search judges no call from before the newest expired commit of any shard. It asks for that time after it has read the histories, as they go on expiring. If that leaves out a part of the period in doubt,
`recover` says so. To list those calls as doubtful was rejected, as nearly all are whole. So a loss that is older than `--keep-history` is not found, as was already so once all its parts had expired.

Tests: `a_call_with_an_erased_part_is_whole` and `a_call_with_an_expired_part_is_whole` in `testing/sim/src/purses/search_tests.rs`, and the one in `crates/keeper/src/recovery/tally.rs`.
