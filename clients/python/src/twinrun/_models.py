"""Gives a model of pydantic a JSON form that loses nothing, and is the same in every process.

Pydantic masks secrets, writes some infinities as null, and writes a set in the order of its hashes,
which differs from one process to the next. Its JSON shows none of that, and its Python form does.
"""

import json
import math
from collections import deque
from collections.abc import Callable, Iterator

_MASK = "**********"


def json_form(dump: Callable[..., object]) -> object:
    """`dump` takes the arguments of `model_dump`."""
    plain, original = dump(mode="json", by_alias=True), dump(mode="python", by_alias=True)
    _check_nothing_is_lost(list(_leaves(plain)), list(_leaves(original)))
    return _with_sorted_sets(plain, original)


def _check_nothing_is_lost(plain: list[object], original: list[object]) -> None:
    """It looks for what stands in for a value, as a model's own serializer may well write it."""
    for leaf in original:
        if hasattr(leaf, "get_secret_value"):
            masks = {_MASK, str(leaf)} - {"", str(leaf.get_secret_value())}
            if any(plain.count(mask) > original.count(mask) for mask in masks):
                advice = "give its value, or a serializer that reveals it"
                raise TypeError(f"a {type(leaf).__name__} would be sent as its mask; {advice}")
    is_finite = all(math.isfinite(leaf) for leaf in original if isinstance(leaf, float))
    if not is_finite and plain.count(None) > original.count(None):
        raise ValueError("an infinity or a NaN has no JSON form")


def _leaves(value: object) -> Iterator[object]:
    if isinstance(value, dict):
        value = list(value.items())
    if isinstance(value, list | tuple | deque | set | frozenset):
        for item in value:
            yield from _leaves(item)
    else:
        yield value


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
