# A Python `Handler` skipped its checks for a standard dataclass, and for a model with its own `__init__`

**Found by** a model that tested the clients on real processes, with no fault. The last two rows were found while fixing those.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A dataclass whose amount may be at most 100 withdrew 5,000. | Pydantic takes an instance as valid, but nothing validates a standard dataclass when it is made. | A copy of its fields is validated, and the instance is sent as it is. |
| A dict's `currency` was dropped if the declared model had an `__init__`. | Pydantic calls that, and so the class's own validator, which ignores extra keys. | The [second validation](python-validators-run-again.md#a-dict-drew-its-defaults-at-each-call) goes round the `__init__`, and must give the same JSON. |
| A dataclass's fee with `init=False` was not sent. | Pydantic leaves such a field out of the schema if it has no default. | It is refused, unless its name begins with `_`. |
| After `model_copy` with a misspelt update, the old amount was sent. | Pydantic stores an update of any name, and dumps only the declared fields. | It is refused. |

Pydantic's `revalidate_instances` was rejected for the first, as it makes the dataclass anew and so runs `__post_init__` again.

**Cost.** A dataclass is refused if a field's validator cannot take its own result. So is a dict that only the model's `__init__` can convert.

**Limits.** A dataclass inside a model's instance is checked no more than that model checks it.

**Tests.** `test_the_fields_of_a_standard_dataclass_are_checked_but_not_changed`, `test_a_models_own_init_hides_neither_a_default_nor_an_extra_key`, `test_a_field_that_a_dataclass_computes_is_not_dropped` and `test_a_misspelt_update_does_not_send_the_old_amount`.
