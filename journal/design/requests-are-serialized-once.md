# A request is serialized once, and a model is read back

## The problem

Pydantic masks secrets and drops undeclared fields in silence. Release 0.4's Python client predicted each such loss, by rewriting pydantic's schemas and dumping a model at least four times.
That took ten modules, and each patch drew new cases. Expected failures showed one key that it still dropped, and three sound models that it refused.
It also guessed which defaults would change before a repeat, which no check can know of a validator that reads the date.

Results had the opposite fault. Both clients rounded long decimals, and Python raised errors for three kinds of committed payment.

## The rules

- A model is dumped once, and sent only if that JSON validates back to the same fields. Bytes are sent unchecked.
- `prepare` gives a request that can be stored, so a repeat need not be built again.
- An error after a commit carries the commit.

Python's client lost 915 lines and gained 369.

## Options

| Option | Outcome |
| --- | --- |
| Compare the two models with `==` | Not built. A class's own `__eq__`, or a dataclass field with `compare=False`, hides a loss. The walk that looks for sets builds a plain tree anyway, so the trees are compared. |
| For a dict, check only that its keys come back | Not built. The key of a masked secret comes back. The model that a dict becomes is read back like any other. |
| Refuse only sets of two or more | Not kept. Such a program passes its tests and fails on a larger order. |
| Make every untyped fraction a `Decimal` | Not built, as `result * 1.5` would then raise after a commit. A fraction stays a float if that has the same digits. |
| Give Rust a new variant for a result of the wrong type | Not built. A program that matches `Shape` as "committed" would compile, and take the new variant for a failure. `Shape` gained fields, so the compiler shows each match. |

## Cost

Calls per second of the client's CPU, for `AsyncClient` with 64 deposits in flight. The versions took turns, four times each, on a host that was busy with builds, so the runs differ widely.

| Input | 0.4 | Now |
| --- | --- | --- |
| A dict, by the handler's name | 2,813, 3,259, 2,237, 2,167 | 3,496, 3,225, 2,035, 1,813 |
| A model, with a `Handler` | 2,097, 2,033, 1,104, 1,286 | 2,675, 2,913, 1,657, 1,806 |
| A dict, with a `Handler` | 2,072, 2,436, 1,124, 1,194 | 2,845, 2,365, 1,583, 1,754 |

Encoding and decoding alone, in µs a call, is steadier. Each figure is the best of 15 batches.

| Input | 0.4 | Now |
| --- | --- | --- |
| A dict, by the handler's name | 5.7, 5.6, 8.7 | 10.2, 10.1, 9.7 |
| A model, with a `Handler` | 120, 86, 89 | 23, 24, 23 |
| A dict, with a `Handler` | 109, 85, 86 | 27, 27, 28 |

So an untyped call pays about 4.5 µs, under 2% of its CPU, for its `Invocation` and its result's text. A typed one saves about 60 µs.

## What an independent test found

| Input or result | What happened | The rule now |
| --- | --- | --- |
| `Paid \| Unpaid`, where `Paid` has a `JsonValue` that holds 1.5 | Every fraction was a `Decimal`, which `JsonValue` refuses, so the result was `Unpaid`. | A fraction is a float if that has the very same digits. |
| The same, where `Paid` is strict and has a time | It was `Unpaid`, as a strict model takes a time as text only from JSON. | The exact reading must choose the same models as pydantic's reading of the JSON. |
| A dataclass whose `__post_init__` sets a `field(init=False)` | It was sent without that field, as reading back set it again. Running the deleted tests against the new code showed this. | It is refused, as in release 0.4. |
| A time in the hour that its zone repeats | It was refused, as such a time equals none in another zone. | Times are compared at their offsets. |

The rates above are from before these changes, which validate a typed result twice.

## What remains

A request that is built again can still differ, and gets `KeyReused`, whose text now says that the first may have committed.
A set that only a serializer makes is refused only when its order differs from the field's.
A number whose exponent has over 18 digits fits no `Decimal`, so Python has it only in `result_json`.
