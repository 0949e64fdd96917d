"""Gives equal models of pydantic the same JSON in every process, so that a repeat is recognised.

Pydantic writes a set in the order of its hashes, which differs from one process to the next. Its
JSON does not show which arrays were sets, and its Python form does.
"""

import json
from collections import deque
from collections.abc import Callable


def json_form(dump: Callable[..., object]) -> object:
    """`dump` takes the arguments of `model_dump`."""
    return _with_sorted_sets(dump(mode="json", by_alias=True), dump(mode="python", by_alias=True))


def _with_sorted_sets(plain: object, original: object) -> object:
    # A model's own serializer may give the two forms different shapes.
    match plain, original:
        case list(items), set() | frozenset() as members:
            # The two forms list a set's members in different orders, so they cannot be paired.
            if any(map(_holds_set, members)):
                raise TypeError("a set within a set has no fixed order; use a sorted tuple")
            return sorted(items, key=lambda item: json.dumps(item, sort_keys=True))
        case list(items), list() | tuple() | deque() as originals if len(items) == len(originals):
            return list(map(_with_sorted_sets, items, originals))
        case dict(fields), dict(named) if len(fields) == len(named):
            pairs = zip(fields.items(), named.values(), strict=True)
            return {name: _with_sorted_sets(it, named.get(name, at)) for (name, it), at in pairs}
    return plain


def _holds_set(member: object) -> bool:
    if isinstance(member, tuple):
        return any(map(_holds_set, member))
    return isinstance(member, frozenset)
