"""Copies a value, so that each of its sets gives its members in a chosen order.

In a fixed order, whatever a serializer makes of a set is the same in every process. In the opposite
order, an array in the JSON that changes has a set's order, and not one that a serializer gave it.
"""

import copy
import dataclasses
import operator
from collections import deque
from collections.abc import Callable, Iterable, Iterator, MutableMapping
from typing import Any

from ._parts import leaves


class _Ordered:
    order: list[object]

    def __iter__(self) -> Iterator[object]:
        return iter(self.order)


class _OrderedSet(_Ordered, set[object]):
    pass


class _OrderedFrozenSet(_Ordered, frozenset[object]):
    pass


def with_fixed_sets(value: Any) -> Any:
    return _arranged(value, lambda members: sorted(members, key=_content))


def with_reversed_sets(value: Any) -> Any:
    return _arranged(value, lambda members: [*members][::-1])


def with_built_sets_reversed(value: Any) -> Any:
    """Leaves alone the sets whose order is fixed already."""
    return _arranged(value, lambda it: [*it] if isinstance(it, _Ordered) else [*it][::-1])


def _content(member: object) -> list[str]:
    """A secret's own `repr` is its mask."""
    return [
        repr(it.get_secret_value() if hasattr(it, "get_secret_value") else it)
        for it in leaves(member)
    ]


def _arranged(value: Any, arrange: Callable[[Iterable[object]], list[object]]) -> Any:
    """Gives the value itself if it holds no set. Nothing in the value is changed."""
    if isinstance(value, set | frozenset):
        members = _OrderedSet(value) if isinstance(value, set) else _OrderedFrozenSet(value)
        members.order = arrange(value)
        return members
    if isinstance(value, list | tuple | deque):
        items = [_arranged(it, arrange) for it in value]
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
        if (changed := _arranged(part, arrange)) is not part:
            twin = copy.copy(value) if twin is value else twin
            assign(twin, name, changed)
    return twin
