# Python rounds a long decimal in a result

**Found by** a model that read the clients.

**How it shows.** A result of `1234567890.123456789012` reaches a `Handler` whose result is a `Decimal` as `1234567890.1234567`. Integers, and decimals that a handler writes as text, are exact.

**Cause.** The answer is decoded with `json.loads` before its type is looked at, so each number with a fraction becomes a float. States and events take the same way.

**Why it is open.** Decoding every fraction as a `Decimal` would change what each caller without types gets. A `Handler` would need the result's own text, which the client does not keep.

**Test.** `test_a_long_decimal_in_a_result_keeps_its_digits` in `clients/python/tests/test_answers.py` is expected to fail.

**Ended in release 0.5** by [three rules](../../design/requests-are-serialized-once.md), which replace the checks and the expected failures above. Numbers keep their digits, a set is always refused, and a stored request repeats exactly.
