# A new build rounded a long decimal

**Found by** a model that read the check of stored data. It was reproduced in the test kit.

**How it showed.** `1234567.123456789012345678` was stored as a JSON number, as a `RawValue` or a decimal type writes it. A build that read the field as an `f64` rounded it, and answered 200.
`State::migrate` was given the same number rounded.

**Cause.** The old and the new spelling were compared as `f64`s, and only integers were checked for exactness. The guard of `migrate` looked only for wide integers.

**Fix.** Numbers are compared by their sign, their significant digits and their power of ten. `migrate` is refused any number that a `Value` does not give back, and the message names `migrate_text`.

**Cost.** An integer that a float holds exactly but prints with other digits, such as 2^63, now needs a migration too.

**Tests.** `a_decimal_is_not_rounded_to_the_nearest_float` and `an_explicit_migration_never_gets_a_rounded_decimal` in `testing/handlers/tests/lossless.rs`.
