# Python paid the account "**********"

A model that tested the Python client gave a payout a pydantic `SecretStr` as its destination. The call committed, and the bank was told to pay the mask. An infinity
inside a `dict[str, Any]` was sent as null in the same way.

The client sent pydantic's JSON form unchecked, and that form is made for logs as much as for requests.

The client now compares the JSON form with the Python form, and raises before it sends if a secret became its mask, or a number that is not finite became null. Revealing
the secret was rejected, as an input is stored and the type's author asked for it to be hidden. Refusing every secret was rejected, as a model whose serializer reveals it
works. The cost is two more walks over each model, which we did not measure.

A set of frozen models has no Python form, so comparing the two forms made it raise `TypeError`. The client then walks the value itself.

Tests: `test_a_set_of_models_is_checked_too` and
`test_a_value_that_pydantic_would_replace_is_not_sent` in `clients/python/tests/test_checked_types.py`.
