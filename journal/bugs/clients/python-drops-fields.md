# Python dropped fields, and sent an `Iterable` masked or empty

**Found by** a model that read the client. Each case was reproduced with the client's own encoder.

| Given | Sent | Cause | Now |
| --- | --- | --- | --- |
| A subclass with a `currency`, where its base is declared | no `currency` | Pydantic dumps by the declared type. | `TypeError` |
| A dict with a `currency`, for a model or `TypedDict` without one | no `currency` | A `Handler`'s validation ignored the key. | `ValidationError` |
| An `Iterable[SecretStr]` | masks | The JSON dump used the iterator up, so the check of the Python form saw nothing. | `TypeError` |
| Any model with an `Iterable`, a second time | an empty list | The same. A repeat after `Unavailable` could commit it. | `TypeError` |

A `Handler` validates by a copy of its schema that forbids extra keys wherever they are not allowed. Each model and dataclass in a value is compared with its dump, and refused if it
comes out as one of its bases, without fields that its own class would write. Iterators in a value are refused, and those that serializers return are searched for secrets.

Sending the subclass's fields was rejected: pydantic leaves them out so that secrets do not leak, and the handler's type does not have them.

**Cost.** One more dump and three more walks of each model, not timed. A program that relied on the dropping must convert its value, and one with an `Iterable` field must make it a list.

**Tests.** `test_a_field_that_a_subclass_adds_is_not_dropped`, `test_a_key_that_the_input_s_type_lacks_is_not_dropped` and `test_an_iterable_is_sent_neither_masked_nor_used_up` in `clients/python/tests/test_checked_types.py`.

## With pydantic 2.11 or 2.12

A model that tested this on real processes saw a nested dict's extra key dropped still. Those versions reuse the validator of each complete model, whatever the schema's copy says, and have no option against it.
The models are now marked as incomplete while the copy is compiled, under a lock. Excluding the two versions was rejected, as many programs install pydantic themselves.

A model's dict with the keys `1` and `"1"` was sent with one of them, and is now refused.

`test_a_nested_key_is_not_dropped_by_a_pydantic_that_always_reuses_validators` and `test_keys_that_are_the_same_in_json_are_not_merged` show these.
