"""Sorts the sets that a model's own serializers build.

In JSON, such a set looks like a list whose order the serializer chose. So the value is dumped once
more, with each set that a serializer returns reversed. The arrays that turn round were sets.
"""

import json
from collections.abc import Callable
from functools import lru_cache
from typing import Any

from ._reversed_sets import with_reversed_sets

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
    """What makes that second dump for a schema of pydantic, if the schema has serializers."""
    if (reversing := _reversing(schema)) == schema:
        return None
    from pydantic_core import SchemaSerializer

    make: Any = SchemaSerializer
    try:
        serializer = make(reversing, _use_prebuilt=False)
    except TypeError:
        # Older versions have no such option.
        serializer = make(reversing)
    return lambda value: serializer.to_python(value, mode="json", by_alias=True, warnings=False)


def _reversing(schema: Any) -> Any:
    if type(schema) is list:
        return list(map(_reversing, schema))
    if type(schema) is not dict:
        return schema
    # A validator has these types too, and its function is a dict.
    function = schema.get("function")
    copy = {name: _reversing(part) for name, part in schema.items()}
    if schema.get("type") in ("function-plain", "function-wrap") and callable(function):
        copy["function"] = lambda *arguments: with_reversed_sets(function(*arguments))
    return copy
