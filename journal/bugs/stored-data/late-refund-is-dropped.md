# A late refund to a deleted entity committed, and was thrown away

**Found by** an independent tester (a model).

**How it showed.** A state kept its money in a field that its `PartialEq` leaves out. An outcome handler refunded 100 after the entity's deletion. The history had the commit, and a read got 410.

**Cause.** A commit on a deleted entity wrote no state if `state == S::default()`, by the user's `PartialEq`.

**Fix.** The state is encoded and checked like any other, and is dropped only if that text is the default's. This covers carried fields too, so their special case is gone.
The only other use of a user's `==` is in `lossless::checked_copy`, where it can refuse a value and never drops one.

**Cost.** A commit on a deleted entity encodes its state and the default.

**Test.** `a_late_state_is_dropped_only_if_it_is_stored_as_the_default_is` in `testing/handlers/tests/deletions.rs`.
