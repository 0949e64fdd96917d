"""Finds the defaults that may differ between calls, such as the time or a new UUID.

Drawing one twice does not show it, as today's date is the same both times.
"""

from collections import Counter, OrderedDict, defaultdict, deque
from decimal import Decimal
from types import CodeType, FunctionType
from typing import Any, get_origin

from ._schemas import Node, rewritten

_COLLECTIONS = (list, tuple, set, frozenset, deque, dict, defaultdict, Counter, OrderedDict)
_EMPTY = (*_COLLECTIONS, str, bytes, int, float, Decimal)


def without_changing_defaults(schema: Any) -> Any:
    """A field that has such a default is required instead, unless it is never sent."""
    return rewritten(schema, _requiring_field)


def _requiring_field(node: Node) -> Node:
    # A model's own `__init__` would use the class's validator, with its defaults and its laxness.
    if node.get("custom_init"):
        return node | {"custom_init": False}
    # Older pydantic gives a named tuple's fields as arguments.
    if node["type"] == "arguments":
        return node | {"arguments_schema": [*map(_required, node["arguments_schema"])]}
    return _required(node) if node["type"].endswith("-field") else node


def _required(field: Node) -> Node:
    factory = field.get("schema", {}).get("default_factory")
    if factory is None or field.get("serialization_exclude") or _is_constant(factory):
        return field
    return field | {"schema": field["schema"]["schema"]}


def _is_constant(factory: Any) -> bool:
    if (fields := getattr(factory, "model_fields", None)) is not None:
        factories = [it.default_factory for it in fields.values() if not it.exclude]
        return all(it is None or _is_constant(it) for it in factories)
    if isinstance(factory, FunctionType):
        # A function that names nothing outside itself, such as `lambda: [1, 2]`, reads no clock.
        code = factory.__code__
        is_flat = not any(isinstance(it, CodeType) for it in code.co_consts)
        has_defaults = factory.__defaults__ or factory.__kwdefaults__
        return is_flat and not (code.co_names or code.co_freevars or has_defaults)
    return (get_origin(factory) or factory) in _EMPTY
