# One map key stopped the change feed for good

**Found by** a model that tested the HTTP API on real processes.

**How it showed.** A caller put the key `$serde_json::private::RawValue` into a map of metadata, and the call committed. From then on the feed answered 503 at that commit. So did the entity's history, its state and repeats of the call, and `export` failed.

**Cause.** `serde_json` 1.0.158 refuses to read a `RawValue` in which an object begins with that key, however it is escaped. Every reader here decodes to one, and the writer accepted the key.

**Fix.** Canonical JSON may not have the key. An input with it is refused, and a handler that writes it fails. Rejected: an older `serde_json`, which reads such an object as its own wrapper when it makes a `Value`.

**Cost.** One comparison for each key of a map that is written, which was not timed. A handler that pays inline and then makes a key of a caller's text fails, and if its repair does the same,
the entity is held until an operator closes the effect.

## What is left

A commit that an earlier release made with this key is still unreadable in those places. Reading it would need a type of our own for raw text in the client, the HTTP API and the export, and none was built. Two tests that are expected to fail show it.

**Test.** `the_key_that_serde_json_reserves_is_refused_wherever_it_stands` in `crates/proto/tests/json.rs`.
