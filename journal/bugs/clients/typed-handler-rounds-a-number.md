# A typed Python handler rounded a number for a `float` field

**Found by** an independent tester (a model), without a cluster.

**How it showed.** A dict gave `Decimal("12345678901234567.89")` or 2^53 + 1 to a `float` field, and another amount was sent.

**Cause.** Pydantic converts both even in strict mode. The check that an input reads back began from the converted value.

**Fix.** `Handler.encode` raises `ValueError` if what it would send has a new float that is the rounding of a given number. `Decimal("0.10")` loses no digit, and passes.

**The first fix was too narrow.** It listed `int` and `Decimal`, and a `Fraction` was still rounded. Pydantic takes any object with `__float__` or `__index__`, so the check now does too.
One that is no rational number or `Decimal` is refused unless it equals its float, as nothing else shows that no digit is lost. Pass `float(it)` to round on purpose.

**Also considered.** Comparing field by field fails for aliases and for validators that move a value.

**Cost.** One more walk of each input, and three if it has a float. A model that the caller builds has rounded before the client sees it.

**Tests.** `test_a_number_is_not_rounded_for_a_float_field` and `test_no_other_kind_of_number_is_rounded_for_a_float_field` in `clients/python/tests/test_inputs.py`.
