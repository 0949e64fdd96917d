# A serializer that runs only for JSON hid a Python set from the check

**Found by** a model that tested the refusal of sets on real processes.

**How it showed.** A model with a bare set had a JSON-only serializer that dropped nulls. The set was sent in hash order, and the repeat from another process got `KeyReused`.

**Cause.** The check took every such serializer for one that sorts, and blanked it. It was also skipped when only such a serializer made the set.

**Fix.** The check runs these serializers in Python mode, and runs whenever the user has one. If one raises there, the check looks at what it wraps, unless that is the set itself.

**Cost.** A model with such a serializer compiles a serializer at each call. One that wraps more than the set, sorts it, and raises in Python mode is refused: move the sorting to the set's field.

Giving that serializer the real set in place of a stand-in was rejected. One that joins the members without sorting them would then pass too, and its repeat would be another request.

**Tests.** `test_a_json_serializer_that_does_not_order_a_set_does_not_hide_it` and `test_a_set_that_a_field_serializer_returns_is_refused`.

**Ended in release 0.5** by [three rules](../../design/requests-are-serialized-once.md), which replace the checks and the expected failures above. Numbers keep their digits, a set is always refused, and a stored request repeats exactly.
