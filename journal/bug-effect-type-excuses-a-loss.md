# An effect's type excused its service's loss of a field

## How it showed

A model that tested the check of stored requests put a build on trial that added a currency inside a nested `Value`. About half of its payouts reached the bank without it.
With a renamed field whose alias was in the effect's type alone, 60 of 60 went with no payee.

## The cause

A service may ignore a field that an effect of its own build has. The check asked only whether the effect's type could read the text, and looked for a `Value` only at the top.

## The fix

A strange key is put into every object of the request. The effect's type must then write exactly the stored text. A `Value` or a map would keep the key, and an alias would change a name.

## The cost

Another build's request now also waits if the service ignores a typed field and the request has a map or an enum with data elsewhere.

## What is left

If both builds write a field, and only one build's service reads it, either may still send the request.

## Tests

`a_key_of_a_nested_value_or_an_alias_in_the_effect_alone_excuses_no_loss` in `crates/sdk/src/service/registry.rs`.
