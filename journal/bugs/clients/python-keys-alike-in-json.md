# Python dropped an entry whose key was another's in JSON

**Found by** a model, as a lead. A unit test confirmed it.

**How it showed.** A model that held `{True: 1, "true": 2}` was sent with one entry. So was an enum's member beside its value, and a `datetime` beside its text.

**Cause.** The check compared the keys' `str`, which is not their JSON form.

**Fix.** When a dict has lost entries, the check also compares the keys as pydantic writes them by default. That costs nothing for other dicts.

**Test.** `test_keys_that_are_the_same_in_json_are_not_merged`.

## Keys that a serializer makes alike

**How it showed.** With keys that a serializer writes in lower case, `{"Ann": 1, "ann": 2}` was sent as `{"ann": 2}`.

**Cause.** The check knew only the keys' default form. It could not refuse every dict that got shorter, as a serializer may leave out entries on purpose.

**Fix.** The value is dumped once more, by a copy of its schema that counts a dict's entries just before and after pydantic writes their keys. Each model inside it is also counted by its own schema, which
reaches those in `Any` fields. A dict that a serializer builds is compared in its Python form.

Looking for repeated keys in pydantic's JSON text was rejected: a serializer that wraps the dict or its model gets it with the keys already merged.

**Cost.** One more dump. If that fails, as when it needs a context from the model's own `model_dump`, and the model has keys other than plain texts or integers, any dict that got shorter is refused.

**Limits.** A function that builds a dict, such as `{key.lower(): it for key, it in legs.items()}`, merges the entries before pydantic sees them. That is the model's own JSON form, and is sent.

**Tests.** `clients/python/tests/test_merged_keys.py`.
