# A sound value failed on a fresh thread, and committed on another

**Found by** a model that tested on real processes, with no fault. Release 0.3 has it too.

**How it showed.** A variant without content, in an enum with `#[serde(tag, content)]`, failed its call for good as "read but never written". Once a thread had stored another variant, it committed. So a restarted worker diverged, and was quarantined.

**Cause.** Each thread remembered the structs that it had seen write every field, as if that were a fact about the type. It depends on the value.

**Fix.** That check now only names a field once `==` has found a loss, and nothing is remembered.

**Cost.** A `skip_serializing` field that a `PartialEq` written by hand leaves out is taken as intended, as a `skip` field is.

**Test.** `a_variant_that_leaves_out_its_content_is_accepted_by_a_thread_that_has_seen_no_other` in `testing/handlers/tests/lossless.rs`.
