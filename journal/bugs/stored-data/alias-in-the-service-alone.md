# An alias in the service's type alone let a paid payout be refunded

## How it showed

A model that tested the check of stored answers renamed a field, with an alias in the service's `Answer` and none in the effect's. 20 of 20 paid payouts were refunded, and none was listed.

## The cause

Only the service's type was checked, and the effect's type then decoded the old text.

## The fix

If the service's type would write the stored answer in another way, each effect of that service decodes both texts, or the lookup does if it is a lookup's answer. The answer is held up if one of them reads the two differently.
At first it also had to drop a part of the stored text. A second model then had 10 of 10 paid payouts refunded by a flattened map, by a variant that was read as a `String`, and by another default.
A third did the same with a type that cannot write what it reads, so the decoded values were compared in place of their texts. A fourth did it with a `PartialEq` that leaves the field out, so now both must be equal.
A `Wire` type of the user's own that cannot write is held up, as it cannot be compared. The texts may differ in the order of lists, as a fifth model's hash map made copies disagree without that.

## The cost

Each copy decodes and encodes an answer once more, which was not timed. One effect's missing alias or default holds up the old answers of that service's other effects too. So does an effect that reads `Bytes` or a `Value`, once its service's type gains or renames a field.

## What is left

A `Wire` type whose `to_bytes` is a stub that succeeds passes the check, and can misread a renamed field. That has no test.

## Tests

`an_answer_is_parked_if_only_the_service_has_an_alias_for_a_field_that_the_effect_reads`, the test after it, and
`a_call_is_put_off_if_only_the_service_has_an_alias_for_a_field_that_its_lookup_reads` in `testing/handlers/tests/wire.rs`.
