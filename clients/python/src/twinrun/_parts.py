"""Looks inside models, dataclasses and collections alike."""

import dataclasses
from collections import deque
from collections.abc import Iterator
from typing import Any

SETS = (set, frozenset)
COLLECTIONS = (list, tuple, deque, *SETS)


def leaves(value: object, *, with_excluded: bool = False) -> Iterator[object]:
    """An iterator is a leaf, as looking inside would use it up. A set precedes its members."""
    entered: dict[int, object] = {}

    def walk(whole: object) -> Iterator[object]:
        if id(whole) in entered:
            return
        parts = opened(whole, with_excluded=with_excluded)
        if isinstance(parts, dict):
            parts = list(parts.items())
        if not isinstance(parts, COLLECTIONS):
            yield parts
            return
        if isinstance(parts, SETS):
            yield parts
        entered[id(whole)] = whole
        for part in parts:
            yield from walk(part)
        # Excluded fields may link each part to every other, so there each is entered only once.
        if not with_excluded:
            del entered[id(whole)]

    return walk(value)


def opened(value: Any, *, with_excluded: bool = False) -> object:
    """The fields of a model or a dataclass, by the names that they have in JSON."""
    if getattr(value, "__pydantic_root_model__", False):
        return opened(value.root, with_excluded=with_excluded)
    if fields := getattr(type(value), "model_fields", None):
        # A model may have an `__iter__` of its own.
        held = vars(value)
        return {
            field.serialization_alias or name: held[name]
            for name, field in fields.items()
            if name in held and (with_excluded or not field.exclude)
        } | (value.model_extra or {})
    if dataclasses.is_dataclass(value):
        fields = {} if with_excluded else getattr(value, "__pydantic_fields__", {})
        excluded = {name for name, field in fields.items() if field.exclude}
        names = [field.name for field in dataclasses.fields(value)]
        return {name: getattr(value, name) for name in names if name not in excluded}
    return value
