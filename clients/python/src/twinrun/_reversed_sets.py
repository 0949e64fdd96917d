"""Copies a value, so that each of its sets gives its members in the opposite order.

An array in the JSON that changes with that has the order of a set's hashes. One that does not has
the order that a serializer gave it.
"""

import copy
import dataclasses
import operator
from collections import deque
from collections.abc import Callable, Iterable, Iterator, MutableMapping
from typing import Any


class _Reversed:
    """Its order comes from the original, as a copy of a set may have another."""

    original: Iterable[object]

    def __iter__(self) -> Iterator[object]:
        return reversed([*self.original])


class _ReversedSet(_Reversed, set[object]):
    pass


class _ReversedFrozenSet(_Reversed, frozenset[object]):
    pass


def with_reversed_sets(value: Any) -> Any:
    """Gives the value itself if it holds no set. Nothing in the value is changed."""
    if isinstance(value, set | frozenset):
        members = _ReversedSet(value) if isinstance(value, set) else _ReversedFrozenSet(value)
        members.original = value
        return members
    if isinstance(value, list | tuple | deque):
        items = [with_reversed_sets(it) for it in value]
        if all(map(operator.is_, items, value)):
            return value
        return getattr(type(value), "_make", type(value))(items)
    assign: Callable[[Any, Any, object], None]
    if isinstance(value, MutableMapping):
        parts, assign = dict(value), operator.setitem
    elif hasattr(type(value), "model_fields"):
        parts, assign = {**vars(value), "__pydantic_extra__": value.model_extra}, object.__setattr__
    elif dataclasses.is_dataclass(value) and not isinstance(value, type):
        names = [field.name for field in dataclasses.fields(value)]
        parts, assign = {name: getattr(value, name) for name in names}, object.__setattr__
    else:
        return value
    twin = value
    for name, part in parts.items():
        if (changed := with_reversed_sets(part)) is not part:
            twin = copy.copy(value) if twin is value else twin
            assign(twin, name, changed)
    return twin
