"""Refuses a dict whose keys a serializer makes alike, as pydantic then keeps only the last entry.

A serializer of a whole dict may leave out entries on purpose, so the JSON form does not show this.
The entries are counted just before and after pydantic writes their keys.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from functools import lru_cache
from typing import Any

from ._parts import COLLECTIONS, opened
from ._schemas import Node, compiled, rewritten

KEYS_ALIKE = "two keys of a dict are the same in JSON, so one would be dropped"


def check_no_keys_are_merged(value: object, schema: Any) -> bool:
    """Says whether every dict could be counted."""
    # A model in an `Any` field is written by its own schema, which the outer one lacks.
    by_class: dict[Any, list[object]] = defaultdict(list)
    for part in _parts(value):
        by_class[type(part)].append(part)
    counted = [
        _check(parts, kind.__pydantic_core_schema__)
        for kind, parts in by_class.items()
        if getattr(kind, "__pydantic_complete__", False) and _class_has_converted_keys(kind)
    ]
    is_checked = schema is vars(type(value)).get("__pydantic_core_schema__")
    if not is_checked and _has_converted_keys(schema):
        counted.append(_check([value], schema))
    return all(counted)


def _parts(value: object) -> Iterator[object]:
    seen, waiting = {}, [value]
    while waiting:
        whole = waiting.pop()
        if not isinstance(whole, str | int) and id(whole) not in seen:
            seen[id(whole)] = whole
            yield whole
            parts = opened(whole)
            if isinstance(parts, Mapping):
                waiting.extend(parts.values())
            elif isinstance(parts, COLLECTIONS):
                waiting.extend(parts)


@lru_cache(maxsize=1024)
def _class_has_converted_keys(kind: Any) -> bool:
    return _has_converted_keys(kind.__pydantic_core_schema__)


def _has_converted_keys(schema: Any) -> bool:
    found = []

    def note(node: Node) -> Node:
        found.append(_converts_keys(node))
        return node

    rewritten(dict(schema or {}), note)
    return any(found)


def _converts_keys(node: Node) -> bool:
    keys = node.get("keys_schema", {"type": "str"})
    return keys["type"] not in ("str", "int") or "serialization" in keys


def _check(values: list[object], schema: Any) -> bool:
    from pydantic_core import SchemaSerializer

    # A union would swallow an error that was raised during the dump.
    merged = []

    def count(entries: Any, dump: Any) -> object:
        dumped = dump(entries)
        if isinstance(entries, Mapping) and isinstance(dumped, dict):
            merged.append(len(dumped) < len(entries))
        return dumped

    def counting(node: Node) -> Node:
        if not _converts_keys(node):
            return node
        own = {name: node.pop(name) for name in ("ref", "serialization") if name in node}
        counted = node | {"serialization": {"type": "function-wrap", "function": count}}
        # Such a node is written as the schema in it is, so it only carries the dict's own parts.
        return {"type": "function-after", "schema": counted} | own

    serializer = compiled(SchemaSerializer, rewritten(dict(schema), counting))
    try:
        for value in values:
            serializer.to_python(value, mode="json", by_alias=True, warnings=False)
    except (TypeError, ValueError):
        # A model's own `model_dump` may give its serializers a context that they lack here.
        return False
    if any(merged):
        raise ValueError(KEYS_ALIKE)
    return True
