"""Sorts the sets that a model's own serializers build.

In JSON, such a set looks like a list whose order the serializer chose. So the value is dumped once
more, with each set that a serializer returns reversed. The arrays that turn round were sets.
"""

import json
from collections import deque
from collections.abc import Callable
from functools import lru_cache
from typing import Any

from ._ordered_sets import with_built_sets_reversed
from ._schemas import Node, compiled, rewritten

Mirror = Callable[[object], object]


def sorted_by_text(items: list[object]) -> list[object]:
    return sorted(items, key=lambda item: json.dumps(item, sort_keys=True))


def with_built_sets_sorted(plain: object, mirrored: object) -> object:
    match plain, mirrored:
        case list(items), list(others) if items != others and len(items) == len(others):
            if items == others[::-1]:
                return sorted_by_text(items)
            return list(map(with_built_sets_sorted, items, others))
        case dict(fields), dict(others):
            return {
                name: with_built_sets_sorted(it, others.get(name)) for name, it in fields.items()
            }
    return plain


@lru_cache(maxsize=1024)
def mirror_of_model(model: Any) -> Mirror | None:
    return mirror_of(getattr(model, "__pydantic_core_schema__", None))


def mirror_of(schema: Any) -> Mirror | None:
    """What makes that second dump for a schema of pydantic, if the schema may reach serializers."""
    if (reversing := rewritten(schema, _reversing)) == schema:
        return None
    from pydantic_core import SchemaSerializer

    serializer = compiled(SchemaSerializer, reversing, _config(schema))

    def mirror(value: object) -> object:
        try:
            return serializer.to_python(value, mode="json", by_alias=True, warnings=False)
        except ValueError:
            # A serializer may need a context, which only the model's own `model_dump` gives it.
            return None

    return mirror


def _config(schema: Node) -> object:
    """That of the model at the top, which may lie under validators or among the definitions."""
    known = {it["ref"]: it for it in schema.get("definitions", [])}
    while "config" not in schema and (
        inner := schema.get("schema") or known.pop(schema.get("schema_ref"), None)
    ):
        schema = inner
    return schema.get("config")


def _reversing(node: Node) -> Node:
    # A validator has these types too, and its function is a dict.
    function = node.get("function")
    if node["type"] in ("function-plain", "function-wrap") and callable(function):
        return node | {"function": lambda *given: with_built_sets_reversed(function(*given))}
    if node["type"] == "any" and "serialization" not in node:
        return node | {"serialization": {"type": "function-plain", "function": _mirrored_models}}
    return node


def _mirrored_models(value: Any) -> object:
    """In a field of type `Any`, pydantic dumps each model by a schema that is the model's own."""
    if isinstance(value, dict):
        return {name: _mirrored_models(it) for name, it in value.items()}
    if isinstance(value, list | tuple | deque):
        return list(map(_mirrored_models, value))
    mirror = mirror_of_model(type(value))  # type: ignore[arg-type]
    return value if mirror is None else mirror(value)
