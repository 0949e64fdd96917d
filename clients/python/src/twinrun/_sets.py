"""Refuses a set that would be sent in the order of its hashes.

That order differs between processes, so the repeat of a call would be another request. Sorting is
no cure, as the caller may have filled a list by looping over the set.
"""

from collections.abc import Iterable
from typing import Any

from ._parts import SETS, leaves
from ._schemas import Node, compiled, rewritten


def has_set(parts: Iterable[object]) -> bool:
    return any(isinstance(it, SETS) and len(it) > 1 for it in parts)


def has_json_serializer(schema: Any) -> bool:
    """Whether the user has one that runs only for JSON, so that no Python form shows its sets."""
    modules: set[str] = set()

    def note(node: Node) -> Node:
        if _is_for_json(node) and "function" in node:
            modules.add(str(getattr(node["function"], "__module__", "")).partition(".")[0])
        return node

    rewritten(dict(schema or {}), note)
    return bool(modules - {"pydantic"})


def check_no_set_is_sent(value: object, schema: Any) -> None:
    """A set may have a serializer that orders it, but that runs only for JSON."""
    from pydantic_core import SchemaSerializer

    try:
        serializer = compiled(SchemaSerializer, rewritten(dict(schema), _showing_bare_sets))
        dumped = serializer.to_python(value, warnings=False)
    except (TypeError, ValueError):
        dumped = value
    if has_set(leaves(dumped)):
        raise TypeError(
            "a set has no fixed order, so a repeat of this call would be another request; "
            "use a sorted list, or a serializer that always sorts the set"
        )


def _showing_bare_sets(node: Node) -> Node:
    own = node.get("serialization", {})
    is_set = node["type"] in ("set", "frozenset")
    if _is_for_json(own):
        return node | {"serialization": _for_python_too(own, is_set)}
    if is_set and not own:
        return node | {"serialization": {"type": "function-plain", "function": _stand_in}}
    return node


def _is_for_json(serializer: Node) -> bool:
    return serializer.get("when_used") in ("json", "json-unless-none")


def _for_python_too(serializer: Node, is_of_set: bool) -> Node:
    def run(*arguments: Any) -> object:
        try:
            return serializer["function"](*arguments)
        except Exception:
            # It needs JSON. One that wraps more than a set may well pass on the sets in there.
            if serializer["type"] != "function-wrap" or is_of_set:
                return object()
            value, dump, *_ = arguments[1:] if serializer.get("is_field_serializer") else arguments
            return dump(value)

    when = {"when_used": "always" if serializer["when_used"] == "json" else "unless-none"}
    return serializer | when | ({"function": run} if "function" in serializer else {})


def _stand_in(value: object) -> object:
    """Models would become dicts, which no set can hold. A union may pass a value of any type."""
    if not isinstance(value, SETS):
        return value
    return {0, 1} if has_set([value]) else [*value]
