# A commit got 200, and the same build then refused to read it

**Found by** a model that tested [the check of a list's order](new-build-edits-text-and-order.md) on real processes, with no fault.

**How it showed.** A hash map with a fixed hasher was stored as a list of pairs. 12 of 20 entities got 503 for good after a few commits.

**Cause.** The check of a write let a sequence come back in any order, and the check of a read did not.

**Fix.** A write now passes the check of a read too, so what would lock its entity fails its own invocation. The JSON writer also sorts what a hash map's or set's iterator yields, directly or through `map`,
`copied` or `cloned`, so the usual ways of writing pairs work.

Rejected: letting a read accept any order that gives an equal value. That is true of every set, so it would let a list be reordered again.

**Cost.** Each write encodes its value once more. Such a map that 0.3 stored needs one `migrate`, like a hash set.

**Test.** `what_commits_can_be_read_by_the_same_build` in `testing/handlers/tests/lossless.rs`.
