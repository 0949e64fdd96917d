# Python dropped an entry whose key was another's in JSON

**Found by** a model, as a lead. A unit test confirmed it.

**How it showed.** A model that held `{True: 1, "true": 2}` was sent with one entry. So was an enum's member beside its value, and a `datetime` beside its text.

**Cause.** The check compared the keys' `str`, which is not their JSON form.

**Fix.** When a dict has lost entries, the check also compares the keys as pydantic writes them by default. That costs nothing for other dicts.

**Limits.** Keys that only a user's own serializer makes alike are not noticed, as a serializer may leave out entries on purpose.

**Test.** `test_keys_that_are_the_same_in_json_are_not_merged`.
