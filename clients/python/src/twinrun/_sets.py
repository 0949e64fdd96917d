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
    if own.get("when_used", "").startswith("json"):
        return node | {"serialization": {"type": "function-plain", "function": lambda _: None}}
    if node["type"] in ("set", "frozenset") and not own:
        return node | {"serialization": {"type": "function-plain", "function": _stand_in}}
    return node


def _stand_in(value: object) -> object:
    """Models would become dicts, which no set can hold. A union may pass a value of any type."""
    if not isinstance(value, SETS):
        return value
    return {0, 1} if has_set([value]) else [*value]
