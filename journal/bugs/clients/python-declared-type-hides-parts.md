# Python still dropped parts of a value that lay inside an instance

**Found by** a model that tested the clients on real processes, with no fault.

**How it showed.** A leg of 500 with `"currency": "JPY"`, which its `TypedDict` lacks, committed without the currency if it lay in a dataclass, or was put into a model after that was made.
An unrelated dataclass lost a field in the same way. A subclass whose serializer turns 5 euros into 500 cents deposited 5 where its base was declared.

**Cause.** Pydantic dumps by the declared type. The [earlier fix](python-drops-fields.md) relied on validation, which does not look inside instances, and on comparing an instance's field names with those of its bases.

**Fix.** The value is dumped once more, by a copy of its schema that watches each `TypedDict`, model and dataclass. A dict is refused if a key is dropped. An instance of another class than the declared one is refused if its own
class would write it differently. A standard dataclass has no serializer of its own, so there the names of the fields are compared.

Validating instances again was rejected: a validator that converts its input may refuse its own result.

**Cost.** The dump is the one that [counts keys](python-keys-alike-in-json.md), and its serializer is now kept between calls. A subclass that only has other aliases than its declared base is refused too.
Some 12,500 encodings of the models in pydantic's own tests (2.8, 2.11 and 2.14) gave the same bytes as before.

**Limits.** Without a `Handler`, a model's own `model_dump` may write it in another way than its schema does, as with `serialize_as_any`. Only the earlier checks then apply, so a key can be dropped in silence. `test_a_models_own_dump_does_not_hide_a_dropped_key` is expected to fail for that.

**Tests.** `clients/python/tests/test_declared_types.py`.

**Ended in release 0.5** by [three rules](../../design/requests-are-serialized-once.md), which replace the checks and the expected failures above. Numbers keep their digits, a set is always refused, and a stored request repeats exactly.
