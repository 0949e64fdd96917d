"""Dumps a value once more, and watches for what pydantic drops in silence on the way.

A serializer may leave out or rename parts on purpose, so the JSON form does not show such a loss.
Here each dict, model and dataclass is compared with what its declared type makes of it.
"""

import dataclasses
from collections.abc import Callable, Iterator, Mapping
from contextvars import ContextVar
from functools import cached_property, lru_cache, partial
from typing import Any

from ._copies import is_instance
from ._dropped_fields import KEYS_ALIKE, declared_fields
from ._parts import COLLECTIONS, opened
from ._schemas import Node, compiled, rewritten

_AS_JSON: dict[str, Any] = {"mode": "json", "by_alias": True, "warnings": False}


@dataclasses.dataclass
class _Findings:
    """A union would swallow an error that was raised during the dump, so it is noted here."""

    has_merged_keys: bool = False
    loss: Exception | None = None
    watched: dict[int, object] = dataclasses.field(default_factory=dict)
    """The instances that were dumped as their own class."""


_findings: ContextVar[_Findings] = ContextVar("findings")


@dataclasses.dataclass(frozen=True)
class _Schema:
    """It is a cache's key, which a dict cannot be."""

    identity: int
    nodes: Any = dataclasses.field(compare=False)


def check_dump_loses_nothing(value: object, schema: Any, plain: object) -> bool:
    """Says whether the keys of every dict could be counted. `plain` is what will be sent."""
    token = _findings.set(findings := _Findings())
    try:
        are_keys_counted = not schema or _check(value, schema, plain)
        # A model in an `Any` field is written by its own schema, which the outer one lacks.
        for part in _parts(value):
            if id(part) not in findings.watched and (own := _schema_of(type(part))):
                are_keys_counted &= _check(part, own, plain)
        return are_keys_counted
    finally:
        _findings.reset(token)


def _schema_of(kind: type) -> Node | None:
    """A class that pydantic has not built yet has a stand-in."""
    schema = vars(kind).get("__pydantic_core_schema__")
    return schema if isinstance(schema, dict) else None


def _check(value: object, schema: Any, plain: object) -> bool:
    serializer, converts_keys = _watching_serializer(_Schema(id(schema), schema))
    findings = _findings.get()
    findings.has_merged_keys, findings.loss = False, None
    try:
        dumped = serializer.to_python(value, **_AS_JSON)
    except Exception:
        # A model's own `model_dump` may give its serializers a context that they lack here.
        return not converts_keys
    if findings.has_merged_keys:
        raise ValueError(KEYS_ALIKE)
    # The caller may have it written in another way, as with `serialize_as_any`.
    if findings.loss is not None and dumped in (plain, *_parts(plain)):
        raise findings.loss
    return True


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


@lru_cache(maxsize=256)
def _watching_serializer(schema: _Schema) -> tuple[Any, bool]:
    """Also says whether any dict has keys other than plain texts and integers."""
    from pydantic_core import SchemaSerializer

    converted = []

    def watching(node: Node) -> Node:
        keys = node.get("keys_schema", {"type": "str"})
        if keys["type"] not in ("str", "int") or "serialization" in keys:
            converted.append(keys)
            return _watched(node, _note_merged_keys)
        if node["type"] == "typed-dict":
            return _watched(node, partial(_note_undeclared_keys, {*node["fields"]}))
        if node["type"] in ("model", "dataclass"):
            return _watched(node, partial(_note_instance, node["cls"]))
        return node

    return compiled(SchemaSerializer, rewritten(dict(schema.nodes), watching)), bool(converted)


def _watched(node: Node, note: Callable[[Any, Any], None]) -> Node:
    """`note` gets the value and its dump, before the serializer of its field can change either."""

    def watch(value: object, dump: Any) -> object:
        note(value, dumped := dump(value))
        return dumped

    names = ("ref",) if _has_serializer_of_its_class(node) else ("ref", "serialization")
    outer = {name: node.pop(name) for name in names if name in node}
    return _around(
        _around(node, serialization={"type": "function-wrap", "function": watch}), **outer
    )


def _around(node: Node, **parts: object) -> Node:
    """Such a node is written as the one in it is, unless it has a serializer."""
    return {"type": "function-after", "schema": node, **parts}


def _has_serializer_of_its_class(node: Node) -> bool:
    decorators = getattr(node.get("cls"), "__pydantic_decorators__", None)
    function = node.get("serialization", {}).get("function")
    return any(it.func is function for it in getattr(decorators, "model_serializers", {}).values())


def _note_merged_keys(entries: object, dumped: object) -> None:
    if isinstance(entries, Mapping) and isinstance(dumped, dict) and len(dumped) < len(entries):
        _findings.get().has_merged_keys = True


def _note_undeclared_keys(declared: set[str], entries: object, dumped: object) -> None:
    if not (isinstance(entries, dict) and isinstance(dumped, dict)):
        return
    if dropped := {*entries} - declared - {*dumped}:
        names = ", ".join(sorted(map(str, dropped)))
        _findings.get().loss = ValueError(
            f"a dict would be sent without {names}, which its type lacks"
        )


def _note_instance(declared: type, value: object, dumped: object) -> None:
    kind, findings = type(value), _findings.get()
    _note_fields_unknown_to_pydantic(value, dumped)
    _note_undeclared_updates(value)
    if kind is declared:
        findings.watched[id(value)] = value
        return
    if not is_instance(value):
        return
    missing = (declared_fields(kind) or set()) - (declared_fields(declared) or set())
    if _schema_of(kind):
        is_changed = vars(kind)["__pydantic_serializer__"].to_python(value, **_AS_JSON) != dumped
    else:
        is_changed = bool(missing)
    if is_changed:
        how = f"without {', '.join(sorted(missing))}" if missing else "which is written differently"
        findings.loss = TypeError(
            f"a {kind.__name__} would be sent as a {declared.__name__}, {how}; "
            "declare its own type, or convert it"
        )


def _note_fields_unknown_to_pydantic(value: object, dumped: object) -> None:
    """It leaves a dataclass's field out of the schema if that has `init=False` and no default."""
    if not (dataclasses.is_dataclass(value) and isinstance(dumped, dict)):
        return
    for it in dataclasses.fields(value):
        is_unknown = not it.init and it.default is it.default_factory is dataclasses.MISSING
        is_held = hasattr(value, it.name) and not it.name.startswith("_")
        if is_unknown and is_held and it.name not in dumped:
            _findings.get().loss = TypeError(
                f"a {type(value).__name__} would be sent without {it.name}; "
                "give that field a default to send it, or a leading underscore to leave it out"
            )


def _note_undeclared_updates(value: object) -> None:
    """`model_copy` takes an update of any name, and stores it among the fields."""
    if not hasattr(kind := type(value), "model_fields"):
        return
    for name in getattr(value, "__pydantic_fields_set__", set()) - kind.model_fields.keys():
        is_own = name.startswith("_") or isinstance(getattr(kind, name, None), cached_property)
        if name not in vars(value) or is_own:
            continue
        # Another model's dump has the computed fields too.
        is_computed = name in getattr(kind, "model_computed_fields", ())
        if not is_computed or getattr(value, name) != vars(value)[name]:
            _findings.get().loss = TypeError(
                f"a {kind.__name__} would be sent without {name}, which is none of its fields"
            )
