# Python's newer checks refused sound inputs

**Found by** a model that tested those checks on real processes. Each input was refused before anything was sent.

| Input | Cause | Fix |
| --- | --- | --- |
| A dict that omits a field with `default_factory=list[str]` | Only the bare `list` was known to be constant. | Type arguments are ignored. |
| `model_copy(update=other.model_dump())` with a computed field | That name counted as misspelt. | It passes if it holds the value that is sent. |
| A field whose documentation holds `{"type": "model"}` | That was taken for part of the schema. | Metadata is left alone. |

**Still open.** An undecorated subclass of pydantic's dataclass counts as a standard one. `1f3fa72a` exempted it, which was undone, as a second tester then passed a limit through the subclass's own `__init__`.
A standard dataclass's fields are [checked as if they were input](python-handler-skips-checks.md). So one is refused if it holds what pydantic has converted, such as a `Base64Str`, an enum's bare value
or a `TypedDict` with an alias, or if a validator reads an `InitVar`. Checking its JSON instead would need a serializer for each nested class, and was not built. The check stays, as without it an amount passed its limit.

That check also holds each field's schema twice, so a `Handler`'s first call takes twice as long for each level of nested standard dataclasses: 5 s at a depth of 14. The likely cure is to name each
nested schema once among the definitions. It was not tried, as every later rewriting of the schema would have to be checked against it.

**Tests.** `test_an_empty_collection_is_a_constant_default_however_it_is_named`, `test_an_update_may_hold_a_computed_field_only_as_it_is_sent`, `test_a_fields_documentation_is_not_taken_for_a_schema` and
`test_a_plain_subclass_of_pydantics_dataclass_is_checked`. `test_a_standard_dataclass_may_hold_a_value_that_pydantic_converted` and
`test_the_check_of_nested_dataclasses_grows_in_step_with_their_depth` are expected to fail.

**Ended in release 0.5** by [three rules](../../design/requests-are-serialized-once.md), which replace the checks and the expected failures above. Numbers keep their digits, a set is always refused, and a stored request repeats exactly.
