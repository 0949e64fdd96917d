"""Looks inside models, dataclasses and collections alike."""

import dataclasses
from collections import deque
from collections.abc import Iterator
from typing import Any

COLLECTIONS = (list, tuple, deque, set, frozenset)


def leaves(value: object) -> Iterator[object]:
    """An iterator is a leaf, as looking inside would use it up."""
    value = opened(value)
    if isinstance(value, dict):
        value = list(value.items())
    if isinstance(value, COLLECTIONS):
        for item in value:
            yield from leaves(item)
    else:
        yield value


def opened(value: Any) -> object:
    """The fields of a model or a dataclass, by the names that they have in JSON."""
    if getattr(value, "__pydantic_root_model__", False):
        return opened(value.root)
    if fields := getattr(type(value), "model_fields", None):
        aliases = {name: field.serialization_alias for name, field in fields.items()}
        return {aliases.get(name) or name: it for name, it in value}
    if dataclasses.is_dataclass(value):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    return value
