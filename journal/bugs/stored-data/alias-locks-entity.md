# A correct alias made an entity unwritable

A model that tested release 0.3 stored 12 months of 30 days of entries in nested maps, about 220 KB, and renamed one field with an alias. Every call then got 503, "one of
too many changes to check".

Each key of a map with up to 64 keys counted as a pattern of its own, and each pattern cost a decoding of the whole state.

Each place is now tried in a small excerpt of the state, so the work grows with the number of places and not with places times bytes.
[The bug in the same check](new-build-drops-data.md) has the design, the rejected options and the cost. A higher bound alone was rejected, since a state of 1 MiB
would then hold a handler's thread for minutes.

Test: `an_alias_needs_no_migration_however_the_state_is_nested` in `testing/handlers/tests/lossless.rs`.
