# A forgotten alias erased a balance, if another renamed field had the same value

**Found by** a model that tested [the check](new-build-drops-data.md) of stored data on real processes. Release 0.3 refused the same build.

**How it showed.** `available` and `booked` were renamed, and only `booked` got an alias. With 500 in both, the available balance became 0, and the call got 200.

**Cause.** The lost key was paired with the first new key of equal value, `booked_cents`. The struct refused the two names together, which passed for an alias. But the clash was with `booked`.

**Fix.** The new name must also give the same result in the old one's place. Requiring that the struct reads the old key was rejected, as a conversion may read it and throw it away. It costs one more trial for each renamed field.

**Test.** `an_alias_does_not_excuse_another_field_with_the_same_value` in `testing/handlers/tests/lossless.rs`.
