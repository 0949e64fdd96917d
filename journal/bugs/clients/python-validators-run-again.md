# A Python `Handler` ran a model's validators again, and sent the result

**Found by** a model that tested the clients on real processes, with no fault. Release 0.3 has the bug too.

**How it showed.** A model's after-validator added a fee of 30. The object said 500, and 530 was deposited. The repeat got `KeyReused`, and the object then said 560.
With `revalidate_instances="always"`, a model that said 500 deposited 900, as the rebuilt one had lost a private attribute and a cached field.

**Cause.** `Handler.encode` validated the caller's instance and dumped the result. Pydantic runs validators on instances too, in place or on a rebuilt one.

**Fix.** Validation runs on a copy, as a check, and the caller's own instance is dumped. Plain data that holds instances is built by a second validator that passes them through.
If a validator of the data around them changes one, the call is refused.

| Option | Why not |
| --- | --- |
| Skip validation of instances | One that was changed after it was made, say to a negative amount, would no longer be refused. |
| `copy.deepcopy` | It fails on a lock or a file in an excluded field. |
| Dump a copy that was not validated | A cached field that was not yet read would be computed afresh at each call. |

A model that tested this fix had 900 deposited for 500 in two ways. A validator in the handler's own `Annotated` type was skipped for an instance, and a private attribute that an outer validator set was lost.
The first now runs, and the second is refused.

**Cost.** Each call copies its input. Plain data that holds instances is copied three times and validated twice. A validator that compares a model with `is` now sees a copy.
A caller who changed a field, and relied on the call to recompute another, must validate the model first.

**Limits.** Objects other than models, dataclasses and collections are shared with the copy.

**Test.** `clients/python/tests/test_validators.py`.

## A dict drew its defaults at each call

**How it showed.** A dict in place of a model left out a field whose default is the time. The repeat of the call sent another time, and got `KeyReused`.

**Cause.** Plain data is validated at each call, and the result is sent.

**Fix.** Such data is validated a second time, by a schema in which a field is required if its `default_factory` is not known to be constant. The call is refused if that fails, or gives another JSON form.

| Option | Why not |
| --- | --- |
| Leave the field out | The handler's own default may not be the model's. |
| Only validate twice | Today's date is the same both times. |
| Remember the first result | A repeat may come from another process. |

**Cost.** Plain data is validated and dumped once more. A constant factory that names something, such as `lambda: Decimal("0")`, is refused too.

**Limits.** A validator of the caller's own that reads the date, or the time in whole seconds, is not noticed. Its repeat does differ, so `KeyReused` is true, and nothing runs twice.

**Tests.** `clients/python/tests/test_defaults.py`, where one is expected to fail for that limit.

**Ended in release 0.5** by [three rules](../../design/requests-are-serialized-once.md), which replace the checks and the expected failures above. Numbers keep their digits, a set is always refused, and a stored request repeats exactly.
