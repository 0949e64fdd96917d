"""Refuses a field that pydantic would drop in silence, because the declared type lacks it."""

import copy
import dataclasses
from collections.abc import Callable
from functools import cached_property
from typing import Any

from ._parts import COLLECTIONS
from ._schemas import Node, compiled, rewritten

KEYS_ALIKE = "two keys of a dict are the same in JSON, so one would be dropped"


def validator_of(schema: Any) -> Callable[[object], object]:
    """It is strict, and refuses the keys of a dict that the schema would ignore."""
    from pydantic_core import SchemaValidator

    validator = compiled(SchemaValidator, rewritten(schema, _forbidding_extras))
    return lambda value: validator.validate_python(value, strict=True)


def _forbidding_extras(node: Node) -> Node:
    if node["type"] not in ("model", "dataclass", "typed-dict"):
        return node
    config = node.get("config") or {}
    if "allow" in (node.get("extra_behavior"), config.get("extra_fields_behavior")):
        return node
    if node["type"] == "typed-dict":
        return node | {"extra_behavior": "forbid"}
    node = node | {"config": config | {"extra_fields_behavior": "forbid"}}
    revalidates = node.get("revalidate_instances") or config.get("revalidate_instances", "never")
    if node["type"] != "model" or revalidates == "never":
        return node
    from pydantic_core.core_schema import no_info_before_validator_function

    ref = node.pop("ref", None)
    return dict(no_info_before_validator_function(_without_cached_properties, node, ref=ref))


def _without_cached_properties(value: object) -> object:
    """They lie among a model's fields, where validating it again would take them for extra ones."""
    if not hasattr(type(value), "model_fields"):
        return value
    bare = copy.copy(value)
    for name in vars(value):
        if isinstance(getattr(type(value), name, None), cached_property):
            del vars(bare)[name]
    return bare


def check_no_field_is_dropped(value: Any, dumped: object, are_keys_counted: bool) -> None:
    """`dumped` is the value's JSON form, without aliases."""
    if getattr(value, "__pydantic_root_model__", False):
        return check_no_field_is_dropped(value.root, dumped, are_keys_counted)
    if isinstance(value, dict) and isinstance(dumped, dict):
        if len(dumped) < len(value) and _has_keys_alike(value):
            raise ValueError(KEYS_ALIKE)
        if len(dumped) < len(value) and not are_keys_counted:
            raise ValueError("a dict would lose entries, perhaps as two keys are the same in JSON")
        value, dumped = [*value.values()], [*dumped.values()]
    if isinstance(value, COLLECTIONS) and isinstance(dumped, list) and len(value) == len(dumped):
        for item, dumped_item in zip(value, dumped, strict=True):
            check_no_field_is_dropped(item, dumped_item, are_keys_counted)
    elif (declared := declared_fields(type(value))) is not None and isinstance(dumped, dict):
        extras = getattr(value, "__pydantic_extra__", None) or {}
        if (declared | extras.keys()) - dumped.keys():
            _check_not_dumped_as_a_base(value, declared, set(dumped))
        for name in declared & dumped.keys():
            check_no_field_is_dropped(getattr(value, name), dumped[name], are_keys_counted)


def _has_keys_alike(entries: dict[object, object]) -> bool:
    """Entries may also be left out on purpose, by a serializer."""
    from pydantic_core import to_jsonable_python

    if len({*map(str, entries)}) < len(entries):
        return True
    try:
        return len(to_jsonable_python(dict.fromkeys(entries), fallback=str)) < len(entries)
    except (TypeError, ValueError):
        return False


def _check_not_dumped_as_a_base(value: Any, declared: set[str], dumped: set[str]) -> None:
    """Fields may also be left out on purpose, by the value's own class or by a serializer."""
    own: object = declared
    if hasattr(value, "model_dump"):
        own = value.model_dump(mode="json", by_alias=False)
    elif serializer := vars(type(value)).get("__pydantic_serializer__"):
        own = serializer.to_python(value, mode="json", by_alias=False)
    missing = set(own) - dumped if isinstance(own, dict | set) else set()
    for base in type(value).__mro__[1:]:
        inherited = declared_fields(base)
        if inherited is None or (dumped and not inherited):
            continue
        if missing and not missing & inherited and not (declared - inherited) & dumped:
            raise TypeError(
                f"a {type(value).__name__} would be sent as a {base.__name__}, without "
                f"{', '.join(sorted(missing))}; declare its own type, or convert it"
            )


def declared_fields(kind: Any) -> set[str] | None:
    """The names of a model's or a dataclass's fields."""
    if hasattr(kind, "model_fields"):
        return {*kind.model_fields, *kind.model_computed_fields}
    return {it.name for it in dataclasses.fields(kind)} if dataclasses.is_dataclass(kind) else None
