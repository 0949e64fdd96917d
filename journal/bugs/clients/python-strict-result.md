# A result never fitted a strict Python model

**Found by** a model that tested the clients on real processes, with no fault.

**How it showed.** A `Handler` whose result is a strict model with an enum raised `UnexpectedResult` after each committed payment, although the model's own `model_validate_json` took that result.

**Cause.** The decoded JSON was validated as Python data, where a strict model takes no text for an enum or a time, and no list for a tuple.

**Fix.** A result that fails as Python data is validated as JSON, and is taken only if it gives the same value as Python data with strictness turned off. Validating only as JSON was rejected, as a union may then pick another member than before.

The first fix, `d13a8ed0`, lacked that condition. A model that tested it found that pydantic 2.13 takes, as JSON, results that do not fit: an unknown value of an enum became the member whose value is `None`, and a balance
under a field's own name became the default of its alias. Asking only that both pass still let a union be read as its other member.

**Cost.** Each typed result is encoded once more.

**Still open.** As in release 0.3, such a result gets `UnexpectedResult` if its two readings differ, as with a default that is the time, or if it has no lax form, as with `InstanceOf`. Returning the lax reading would cure the first, but a lax
union may pick a member that the strict one would not. `test_a_strict_result_may_have_a_default_that_changes` is expected to fail.

**Tests.** `test_a_strict_model_takes_its_own_json_as_a_result`, `test_a_result_that_does_not_fit_is_not_read_as_another` and `test_a_strict_union_is_not_read_as_another_member`. The last two can fail only with pydantic 2.13 or earlier.

**Ended in release 0.5** by [three rules](../../design/requests-are-serialized-once.md), which replace the checks and the expected failures above. Numbers keep their digits, a set is always refused, and a stored request repeats exactly.
