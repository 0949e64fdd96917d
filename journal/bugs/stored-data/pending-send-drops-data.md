# A new build dropped part of a pending send

## How it showed

Release 0.3's manual admitted it, and a model confirmed it in the test kit. A timer or a bounce whose input had a field inside `flatten` or an enum without an external
tag ran without that field on a build that had renamed it. A variant that the build lacked became the `#[serde(other)]` one.

## The cause

An input needed only `Deserialize`, so it was checked by watching for values that the deserializer skipped. Serde decodes those shapes from a buffer of its own, out of sight.

## The fix

Every handler's input must now be `Serialize` too, and a send's input gets [the check that state gets](new-build-drops-data.md). The second mechanism is gone.

Rejected:

- Parking every send whose input serde buffers. Tagged enums in sends work today, and would stop at run time.
- The bound only for internal handlers. A send may name a public one.
- Replacing each buffered value with one that no type accepts, to see whether it is read. That costs a decoding for each value at every delivery, and cannot tell
  a dropped field from an untagged enum that falls through to its next variant.

## The cost

A program must derive `Serialize` for the inputs that only clients send, and use `serde_json::Value` in place of `IgnoredAny`. The compiler names each.
A delivery encodes its input once more. That was not timed.

## Test

`pending_work_waits_for_a_build_that_reads_all_of_it` in `testing/handlers/tests/lossless.rs`.
