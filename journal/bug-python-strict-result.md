# A result never fitted a strict Python model

**Found by** a model that tested the clients on real processes, with no fault.

**How it showed.** A `Handler` whose result is a strict model with an enum raised `UnexpectedResult` after each committed payment, although the model's own `model_validate_json` took that result.

**Cause.** The decoded JSON was validated as Python data, where a strict model takes no text for an enum or a time, and no list for a tuple.

**Fix.** A result that fails as Python data is validated as JSON. Validating only as JSON was rejected, as a union may then pick another member than before.

**Cost.** Each typed result is encoded once more.

**Test.** `test_a_strict_model_takes_its_own_json_as_a_result`.
